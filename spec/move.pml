/*
 * Rule 16 of recovery.md for a shard without witnesses. Its three voters move to new machines, one at a time. The former
 * machines then start again, in any order and any number of times, with or without their watermarks. There are no
 * logs, and a round is one step.
 *
 * Property: the former machines never end a poll.
 */
mtype = {
  correct,
  bug_recovered_run_not_recorded,
  bug_start_raises_disk_run,
  bug_later_run_keeps_proof,
  reach_simultaneous_move_reverted
};
#include "variant.h"

#define VOTERS 3
#define FIRST_RUN 1
#define MOVED_RUN 2
#define MAX_RUN 4

typedef Machine {
  byte last_run = FIRST_RUN; /* the last that has started on it */
  byte disk_run = FIRST_RUN; /* the last that has ended its poll on it */
  byte recovered_runs[VOTERS] = FIRST_RUN;
  bool is_proven = true;
  bool is_running, is_marked
};

Machine machines[VOTERS]; /* the former ones */
bool has_moved;
hidden byte i, j, log_count;

#define self machines[_pid]

/* Every voter responds, and each message carries its sender's table. */
inline end_round() {
  log_count = 0;
  for (i : 0 .. VOTERS - 1) {
    for (j : 0 .. VOTERS - 1) {
      machines[i].is_marked = machines[i].is_marked || machines[j].recovered_runs[i] > machines[i].disk_run
    }
    machines[i].is_proven = machines[i].is_proven && (!machines[i].is_marked || is(bug_later_run_keeps_proof));
    log_count = log_count + (machines[i].is_proven || !machines[i].is_marked)
  }
  assert(2 * log_count < VOTERS)
}

active [VOTERS] proctype run_former_machine() provided (has_moved) {
  do
  :: d_step { self.is_proven; self.is_running = true }
  :: d_step { /* A start without proof draws a run id. */
       self.last_run < MAX_RUN;
       self.disk_run = (is(bug_start_raises_disk_run) -> self.last_run : self.disk_run);
       self.last_run++; self.is_proven = false; self.is_running = true
     }
  :: d_step { machines[0].is_running && machines[1].is_running && machines[2].is_running; end_round() }
  od
}

/* Voter i catches up on its new machine, and tells those that have not moved yet. */
init {
  d_step {
    for (i : 0 .. VOTERS - 1) {
      for (j : i + 1 .. VOTERS - 1) {
        machines[j].recovered_runs[i] =
          (is(bug_recovered_run_not_recorded) || is(reach_simultaneous_move_reverted) -> FIRST_RUN : MOVED_RUN)
      }
    }
    has_moved = true
  }
}
