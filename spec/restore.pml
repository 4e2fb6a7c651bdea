/*
 * Evidence (recovery.md) when any number of a shard's three disks are restored or wiped together.
 *
 * The shard has committed a prefix of a log of LOG_LENGTH entries, so a position is a length. Every
 * replica then restarts on any prefix of its log, with or without its watermark. Each witness has
 * recorded any committed position, or none. The properties are in check_leader.
 */
mtype = {
  correct,
  bug_local_witnesses_not_awaited,
  bug_remote_witnesses_not_awaited,
  bug_evidence_ignored,
  bug_response_omits_evidence,
  bug_watermark_is_no_evidence,
  bug_missing_record_counted,
  reach_leader_after_restore,
  reach_shard_creation,
  reach_loss_of_unreported_entry
};
#include "variant.h"

#define REPLICAS 3
#define LOG_LENGTH 2
#define WITNESSES 6
#define LOCAL_WITNESSES 7 /* sets are bit masks */
#define REMOTE_WITNESSES 56
#define ALL_WITNESSES 63
#define ALL_REPLICAS 7

typedef Replica {
  byte last;
  byte evidence; /* starts as the watermark's committed position */
  bool is_proven, has_polled;
  byte target
};

Replica replicas[REPLICAS];
byte records[WITNESSES];
byte committed, watermarked_commit;
bool has_restarted;
byte selection, synced_length, responders, witness_responders; /* nondeterministic choices; 0 between steps */
hidden byte i, proven_responders, empty_count, counted_witnesses, recorded_witnesses, informed_witnesses;
hidden byte voter_count;

#define self replicas[_pid]
#define has_bit(mask, index) ((mask) >> (index) & 1)
#define has_two_bits(mask) (((mask) & (mask) - 1) != 0)
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define is_electable(voter, position) \
  (voter.has_polled && position >= voter.target && (position >= voter.evidence || is(bug_evidence_ignored)))

inline find_recorded_witnesses() {
  recorded_witnesses = 0;
  for (i : 0 .. WITNESSES - 1) { recorded_witnesses = recorded_witnesses | (records[i] > 0) << i }
}

/* Of three, a majority and half (rounded up) are the same. */
#define has_witness_quorum(witnesses) \
  ((witnesses & ~witness_responders) == 0 || has_two_bits(counted_witnesses & witnesses))
#define has_witnesses \
  ((has_witness_quorum(LOCAL_WITNESSES) || is(bug_local_witnesses_not_awaited)) && \
   (has_witness_quorum(REMOTE_WITNESSES) || is(bug_remote_witnesses_not_awaited)))
/* A majority has the entry on record, or one has and no other has an older record. */
#define is_witnessed(witnesses) \
  (has_two_bits(informed_witnesses & witnesses) || \
   (informed_witnesses & witnesses) != 0 && (recorded_witnesses & ~informed_witnesses & witnesses) == 0)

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
    find_recorded_witnesses();
    counted_witnesses =
      witness_responders & (is(bug_missing_record_counted) -> ALL_WITNESSES : recorded_witnesses);
    if
    :: has_two_bits(proven_responders) && self.is_proven ||
       responders == ALL_REPLICAS && (has_two_bits(proven_responders) || has_witnesses) -> adopt_responses()
    :: else
    fi;
    responders = 0; witness_responders = 0
  }
}

/* This replica can be elected, and would overwrite every entry after self.last. */
inline check_leader() {
  find_recorded_witnesses();
  informed_witnesses = 0; empty_count = 0;
  for (i : 0 .. WITNESSES - 1) { informed_witnesses = informed_witnesses | (records[i] > self.last) << i }
  for (i : 0 .. REPLICAS - 1) { empty_count = empty_count + (replicas[i].last == 0) }
  if
  :: self.last < committed ->
     assert(watermarked_commit <= self.last);
     assert(!is_witnessed(LOCAL_WITNESSES) && !is_witnessed(REMOTE_WITNESSES));
     assert(!is(reach_loss_of_unreported_entry))
  :: else ->
     assert(!is(reach_leader_after_restore) || committed < LOG_LENGTH || empty_count < 2);
     assert(!is(reach_shard_creation) || self.last > 0)
  fi
}

active [REPLICAS] proctype run_replica() provided (has_restarted) {
  do
  :: atomic { /* one round of the poll */
       !is_electable(self, self.last);
       select(responders : 0 .. ALL_REPLICAS);
       if
       :: responders == ALL_REPLICAS -> select(witness_responders : 0 .. ALL_WITNESSES)
       :: else /* Only a proven quorum can end this round, and witnesses would only add evidence. */
       fi;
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
  :: replicas[index].is_proven = replicas[index].last == synced_length;
     select(selection : 0 .. synced_length);
     selection = (selection < committed -> selection : committed);
     replicas[index].evidence = (is(bug_watermark_is_no_evidence) -> 0 : selection);
     watermarked_commit = get_max(watermarked_commit, selection)
  :: true /* a reboot */
  fi
}

inline select_record(index, highest) {
  select(selection : 0 .. highest);
  records[index] = selection
}

init {
  atomic {
    select(committed : 0 .. LOG_LENGTH);
    restart_replica(0); restart_replica(1); restart_replica(2);
    /* By symmetry, the local and the remote records are each in descending order. */
    select_record(0, committed);
    select_record(1, records[0]);
    select_record(2, records[1]);
    select_record(3, committed);
    select_record(4, records[3]);
    selection = 0; synced_length = 0; has_restarted = true
  }
  false /* Terminating would double the number of states. */
}
