/*
 * A waiting poller keeps a commit that its log lacks (recovery.md, rule 13), through any further faults.
 *
 * There are three voters, no witness, and one term, so a position is a length. A voter can at any time reboot, on its
 * disk or on a snapshot of it, or lose its disk. No rollback is marked. The search ends at the first election that
 * follows. The properties are in check_leader.
 */
mtype = {
  correct,
  bug_missing_commit_not_saved,
  bug_saved_commit_not_loaded,
  reach_leader_after_saved_commit,
  reach_loss_before_timeout
};
#include "variant.h"

#define REPLICAS 3
#define LOG_LENGTH 2

typedef Replica {
  byte last, evidence;
  byte saved_commit; /* on the disk */
  byte known_commit; /* history: the evidence that it lacked at an election timeout on this disk */
  bool has_polled
};

Replica replicas[REPLICAS];
byte committed;
bool has_started, has_heard_commit;
byte selection; /* a nondeterministic choice; 0 between steps */
hidden byte i, log_count, voter_count;

#define self replicas[_pid]
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define is_electable(voter, position) (voter.has_polled && position >= voter.evidence && position >= voter.last)

inline reboot() {
  self.evidence = (is(bug_saved_commit_not_loaded) -> 0 : self.saved_commit);
  self.has_polled = false
}

/* Every voter has responded, and two have a log. */
inline end_round() {
  log_count = 0;
  for (i : 0 .. REPLICAS - 1) {
    log_count = log_count + (replicas[i].last > 0);
    self.evidence = get_max(self.evidence, replicas[i].evidence)
  }
  self.has_polled = log_count >= 2
}

inline check_leader() {
  for (i : 0 .. REPLICAS - 1) {
    /* No voter supports a log without a commit that it has lacked at an election timeout. */
    assert(!is_electable(replicas[i], self.last) || self.last >= replicas[i].known_commit);
    assert(replicas[i].saved_commit <= committed); /* So the latest disks remain electable. */
    assert(!is(reach_leader_after_saved_commit) || replicas[i].saved_commit == 0)
  }
  assert(!is(reach_loss_before_timeout) || self.last >= committed || !has_heard_commit)
}

active [REPLICAS] proctype run_replica() provided (has_started) {
  do
  :: atomic { /* one response of a round that does not end */
       !self.has_polled;
       select(selection : 0 .. REPLICAS - 1);
       self.evidence = get_max(self.evidence, replicas[selection].evidence);
       has_heard_commit = has_heard_commit || self.evidence > self.last;
       selection = 0
     }
  :: d_step { /* an election timeout */
       !self.has_polled && self.last > 0 && self.evidence > self.last;
       self.known_commit = get_max(self.known_commit, self.evidence);
       self.saved_commit = (is(bug_missing_commit_not_saved) -> 0 : get_max(self.saved_commit, self.evidence))
     }
  :: d_step { !self.has_polled; end_round() }
  :: d_step { reboot() }
  :: atomic { /* a snapshot, or an empty disk */
       self.last > 0;
       select(selection : 0 .. self.last - 1);
       self.last = selection; self.saved_commit = 0; self.known_commit = 0; selection = 0;
       reboot()
     }
  :: d_step {
       self.last > 0 && is_electable(self, self.last);
       voter_count = 0;
       for (i : 0 .. REPLICAS - 1) { voter_count = voter_count + is_electable(replicas[i], self.last) }
       if
       :: voter_count >= 2 -> check_leader()
       :: else
       fi
     }
  od
}

init {
  atomic {
    select(committed : 1 .. LOG_LENGTH);
    /* By symmetry, replicas 0 and 1 hold the committed entries. */
    select(selection : 1 .. committed);
    for (i : 0 .. REPLICAS - 1) {
      replicas[i].last = (i < 2 -> committed : selection);
      replicas[i].evidence = replicas[i].last; replicas[i].has_polled = true
    }
    selection = 0; has_started = true
  }
  false /* Terminating would double the number of states. */
}
