/*
 * Evidence (recovery.md) when any number of a shard's three disks are restored or wiped together.
 *
 * The shard has committed a prefix of a log of LOG_LENGTH entries, so a position is a length. Every
 * replica then restarts on any prefix of its log, with its watermark, a stale one, or none. A disk that
 * has lost writes may be marked, and so may any other. Each witness has recorded any committed position,
 * or none. There is one term, and the search ends at the first election. The properties are in check_leader.
 */
mtype = {
  correct,
  correct_one_site, /* ONE_SITE */
  bug_witnesses_not_required,
  bug_proven_quorum_skips_witnesses,
  bug_timeout_confirms_watermarks,
  bug_missing_record_counted,
  bug_one_site_without_records, /* ONE_SITE */
  bug_marked_disk_counted,
  bug_empty_voter_counted,
  bug_evidence_ignored,
  bug_response_omits_evidence,
  bug_watermark_is_no_evidence,
  reach_leader_after_restore,
  reach_loss_of_unreported_entry,
  reach_loss_with_stale_watermarks
};
#include "variant.h"

#define REPLICAS 3
#define LOG_LENGTH 2
#define WITNESSES 4
#define CONFIRMING_WITNESSES 7 /* sets are bit masks; the last witness counts for no quorum */
#define ALL_WITNESSES 15
#define ALL_REPLICAS 7

typedef Replica {
  byte last;
  byte evidence; /* starts as the watermark's committed position */
  bool is_proven, is_marked, has_polled;
  byte target
};

Replica replicas[REPLICAS];
byte records[WITNESSES];
byte committed, watermarked_commit;
bool has_restarted, has_stale_watermark;
byte unmarked_voters; /* with a log at the restart */
bool has_unmarked_loss;
bool are_witnesses_reachable; /* each responds within the timeout */
byte selection, synced_length, responders, witness_responders; /* nondeterministic choices; 0 between steps */
hidden byte i, proven_responders, logged_voters, counted_witnesses, recorded_witnesses, informed_witnesses;
hidden byte voter_count;

#define self replicas[_pid]
#define has_bit(mask, index) ((mask) >> (index) & 1)
#define has_two_bits(mask) (((mask) & (mask) - 1) != 0)
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define is_electable(voter, position) \
  (voter.has_polled && position >= voter.target && (position >= voter.evidence || is(bug_evidence_ignored)))

#define has_log(voter) (voter.last > 0 && (!voter.is_marked || voter.is_proven || is(bug_marked_disk_counted)))

inline find_records() {
  recorded_witnesses = 0; logged_voters = 0;
  for (i : 0 .. WITNESSES - 1) { recorded_witnesses = recorded_witnesses | (records[i] > 0) << i }
  for (i : 0 .. REPLICAS - 1) { logged_voters = logged_voters | has_log(replicas[i]) << i }
}

/* Of three, a majority and half (rounded up) are the same. */
#ifdef ONE_SITE
#define is_one_site true
#else
#define is_one_site false
#endif
#define has_witness_quorum \
  (has_two_bits(counted_witnesses & CONFIRMING_WITNESSES) || is(bug_witnesses_not_required) || \
   is_one_site && (CONFIRMING_WITNESSES & ~witness_responders) == 0 && \
     ((counted_witnesses & CONFIRMING_WITNESSES) != 0 || is(bug_one_site_without_records)))
#define has_log_quorum (has_two_bits(logged_voters) || is(bug_empty_voter_counted))
#define has_wait_ended (witness_responders == ALL_WITNESSES || !are_witnesses_reachable)

inline adopt_responses() {
  self.has_polled = true;
  self.target = 0;
  for (i : 0 .. REPLICAS - 1) {
    if
    :: has_bit(responders, i) ->
       self.target = get_max(self.target, replicas[i].last);
       self.evidence = get_max(self.evidence, (is(bug_response_omits_evidence) -> 0 : replicas[i].evidence))
    :: else
    fi
  }
  for (i : 0 .. WITNESSES - 1) {
    self.evidence = get_max(self.evidence, has_bit(witness_responders, i) * records[i])
  }
}

inline end_round() {
  d_step {
    responders = responders | 1 << _pid;
    proven_responders = 0;
    for (i : 0 .. REPLICAS - 1) {
      proven_responders = proven_responders | responders & replicas[i].is_proven << i
    }
    find_records();
    counted_witnesses =
      witness_responders & (is(bug_missing_record_counted) -> ALL_WITNESSES : recorded_witnesses);
    if
    :: has_two_bits(proven_responders) && (self.is_proven || responders == ALL_REPLICAS) &&
         (has_witness_quorum || is(bug_timeout_confirms_watermarks)) &&
         (has_wait_ended || is(bug_proven_quorum_skips_witnesses)) ||
       responders == ALL_REPLICAS && has_log_quorum && has_witness_quorum && has_wait_ended -> adopt_responses()
    :: else
    fi;
    responders = 0; witness_responders = 0
  }
}

/* This replica can be elected, and would overwrite every entry after self.last. */
inline check_leader() {
  find_records();
  informed_witnesses = 0;
  for (i : 0 .. WITNESSES - 1) { informed_witnesses = informed_witnesses | (records[i] > self.last) << i }
  assert(self.last > 0 || is(bug_empty_voter_counted)); /* Only a bootstrap creates a shard. */
  if
  :: self.last < committed ->
     assert(!are_witnesses_reachable || informed_witnesses == 0);
     assert(has_unmarked_loss); /* So the latest directories can return in any order. */
     assert((recorded_witnesses & CONFIRMING_WITNESSES) != 0);
     assert(is_one_site || has_two_bits(recorded_witnesses & CONFIRMING_WITNESSES));
     assert(!has_two_bits(informed_witnesses & CONFIRMING_WITNESSES));
     if
     :: has_stale_watermark -> assert(!is(reach_loss_with_stale_watermarks))
     :: else -> /* The permitted loss, which looks like a power loss. */
        assert(watermarked_commit <= self.last);
        assert(has_two_bits(unmarked_voters));
        assert(!is(reach_loss_of_unreported_entry))
     fi
  :: else -> assert(!is(reach_leader_after_restore) || committed < LOG_LENGTH || logged_voters == ALL_REPLICAS)
  fi
}

active [REPLICAS] proctype run_replica() provided (has_restarted) {
  do
  :: atomic { /* one round of the poll */
       !is_electable(self, self.last);
       select(responders : 0 .. ALL_REPLICAS);
       select(witness_responders : 0 .. ALL_WITNESSES);
       skip; /* a loop cannot end at the start of a d_step */
       end_round()
     }
  :: d_step { is_electable(self, self.last); self.is_proven = true }
  :: d_step {
       is_electable(self, self.last);
       voter_count = 0;
       for (i : 0 .. REPLICAS - 1) {
         voter_count = voter_count + (is_electable(replicas[i], self.last) && self.last >= replicas[i].last)
       }
       if
       :: voter_count >= 2 -> check_leader()
       :: else
       fi
     }
  od
}

inline restart_replica(index) {
  /* By symmetry, replicas 0 and 1 held the committed entries. */
  select(synced_length : (index < 2) * committed .. LOG_LENGTH);
  select(selection : 0 .. synced_length);
  replicas[index].last = selection;
  if
  :: replicas[index].is_proven = replicas[index].last == synced_length && synced_length > 0;
     select(selection : 0 .. synced_length);
     selection = (selection < committed -> selection : committed);
     replicas[index].evidence = (is(bug_watermark_is_no_evidence) -> 0 : selection);
     watermarked_commit = get_max(watermarked_commit, selection)
  :: 0 < replicas[index].last && replicas[index].last < synced_length -> /* a machine that the node had left */
     replicas[index].is_proven = true; has_stale_watermark = true
  :: true /* a reboot */
  :: replicas[index].is_marked = replicas[index].last > 0
  fi;
  unmarked_voters = unmarked_voters | (replicas[index].last > 0 && !replicas[index].is_marked) << index;
  has_unmarked_loss = has_unmarked_loss || has_bit(unmarked_voters, index) && replicas[index].last < synced_length
}

inline select_record(index, highest) {
  select(selection : 0 .. highest);
  records[index] = selection
}

init {
  atomic {
    select(committed : 0 .. LOG_LENGTH);
    restart_replica(0); restart_replica(1); restart_replica(2);
    /* By symmetry, the confirming witnesses' records are in descending order. */
    select_record(0, committed);
    select_record(1, records[0]);
    select_record(2, records[1]);
    select_record(3, committed);
    select(selection : 0 .. 1);
    are_witnesses_reachable = selection;
    selection = 0; synced_length = 0; has_restarted = true
  }
  false /* Terminating would double the number of states. */
}
