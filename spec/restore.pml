/*
 * Evidence (recovery.md) when any number of a shard's three disks are restored or wiped together.
 *
 * The shard has committed a prefix of a log of LOG_LENGTH entries, so a position is a length. Every
 * replica then restarts on any prefix of its log, with or without its watermark. Each witness has
 * recorded any committed position, or none. The properties are in check_leader.
 */
mtype = {
  correct,
  bug_witnesses_not_awaited,
  bug_remote_witnesses_not_awaited,
  bug_evidence_ignored,
  bug_response_omits_evidence,
  bug_target_ignores_watermark,
  bug_creation_without_every_witness,
  bug_missing_record_counted,
  reach_leader_after_restore,
  reach_shard_creation,
  reach_loss_of_unreported_entry
};
#include "variant.h"

#define REPLICAS 3
#define LOG_LENGTH 2
#define WITNESSES 5
#define LOCAL_WITNESSES 7 /* sets are bit masks */
#define REMOTE_WITNESSES 24
#define ALL_WITNESSES 31
#define ALL_REPLICAS 7

typedef Replica {
  byte last;
  byte min_target, evidence; /* start as the watermark's last and committed positions */
  bool is_proven, has_polled;
  byte target
};

Replica replicas[REPLICAS];
byte records[WITNESSES];
byte committed, watermarked_commit;
bool has_restarted;
byte selection, synced_length, responders, witness_responders; /* nondeterministic choices; 0 between steps */
hidden byte i, proven_responders, empty_count, counted_witnesses, recorded_witnesses, informed_witnesses;
hidden byte voter_count, watermark_count;

#define self replicas[_pid]
#define has_bit(mask, index) ((mask) >> (index) & 1)
#define has_two_bits(mask) (((mask) & (mask) - 1) != 0)
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define is_electable(voter, position) \
  (voter.has_polled && position >= voter.target && (position >= voter.evidence || is(bug_evidence_ignored)))

/* Sets counted_witnesses, given empty_count. */
inline count_witnesses() {
  counted_witnesses = 0;
  for (i : 0 .. WITNESSES - 1) {
    if
    :: empty_count == REPLICAS && !is(bug_creation_without_every_witness)
    :: empty_count > 0 && empty_count < REPLICAS && records[i] == 0 && !is(bug_missing_record_counted)
    :: else -> counted_witnesses = counted_witnesses | witness_responders & 1 << i
    fi
  }
}

#define has_witnesses \
  (witness_responders == ALL_WITNESSES || is(bug_witnesses_not_awaited) || \
   has_two_bits(counted_witnesses & LOCAL_WITNESSES) && \
   (counted_witnesses & REMOTE_WITNESSES || is(bug_remote_witnesses_not_awaited)))

inline adopt_responses() {
  self.has_polled = true;
  self.target = (is(bug_target_ignores_watermark) || self.is_proven -> 0 : self.min_target);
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
    proven_responders = 0; empty_count = 0;
    for (i : 0 .. REPLICAS - 1) {
      proven_responders = proven_responders | responders & replicas[i].is_proven << i;
      empty_count = empty_count + (replicas[i].last == 0)
    }
    count_witnesses();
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
  recorded_witnesses = 0; informed_witnesses = 0; watermark_count = 0; empty_count = 0;
  for (i : 0 .. WITNESSES - 1) {
    recorded_witnesses = recorded_witnesses | (records[i] > 0) << i;
    informed_witnesses = informed_witnesses | (records[i] > self.last) << i
  }
  for (i : 0 .. REPLICAS - 1) {
    watermark_count = watermark_count + (replicas[i].min_target > self.last);
    empty_count = empty_count + (replicas[i].last == 0)
  }
  if
  :: self.last < committed ->
     /* No surviving watermark knows that the lost entry is committed, and no two cover it. */
     assert(watermarked_commit <= self.last && watermark_count < 2);
     /* It was reported neither to a majority of the local witnesses nor to both remote ones. */
     assert(!has_two_bits(informed_witnesses & LOCAL_WITNESSES));
     assert((informed_witnesses & REMOTE_WITNESSES) != REMOTE_WITNESSES);
     /* Beside an empty voter, one informed witness is enough unless another has an older record. */
     assert(empty_count == 0 || informed_witnesses == 0 || informed_witnesses != recorded_witnesses);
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
  :: replicas[index].min_target = synced_length;
     replicas[index].is_proven = replicas[index].last == synced_length;
     select(selection : 0 .. synced_length);
     replicas[index].evidence = (selection < committed -> selection : committed);
     watermarked_commit = get_max(watermarked_commit, replicas[index].evidence)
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
