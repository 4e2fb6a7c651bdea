/*
 * A release that its home shard hands to another shard (handoff.md).
 *
 * The pool has one unit, granted at HOME. Each step commits at once; transfers.pml checks that
 * nothing unsaved is visible. Sent messages stay deliverable forever. A rejected release may go to
 * any target next, which covers every hint. bound.pml checks hand-offs beside count reports.
 */
mtype = {
  correct,
  bug_handoff_applied_twice,
  bug_rejection_not_saved,
  bug_handoff_times_out,
  bug_home_frees_units_too,
  bug_count_below_zero,
  reach_resale_and_release_at_origin
};

#include "variant.h"

#define ORIGIN 0
#define HOME 1
#define SHARDS 3
#define LIMIT 1
#define HANDOFFS 3
#define MAX_GRANTS 3

#define UNDECIDED 0
#define APPLIED 1
#define REJECTED 2

short allocated[SHARDS]; /* granted - released */
byte free[SHARDS];
byte kept_count[SHARDS];    /* grants of this shard's ids whose release nobody has requested */
byte pending_count[SHARDS]; /* requested releases that are neither applied nor handed off */
byte source[HANDOFFS], target[HANDOFFS], decision[HANDOFFS];
bool is_in_doubt[HANDOFFS], sent_applied[HANDOFFS], sent_rejected[HANDOFFS];
byte handoff_count, grant_count;
bool is_started;

#define may_decrement(shard) (shard == ORIGIN || allocated[shard] > 0 || is(bug_count_below_zero))

inline check_invariants() {
  assert(kept_count[0] + kept_count[1] + kept_count[2] <= LIMIT);
  assert(free[0] + free[1] + free[2] + allocated[0] + allocated[1] + allocated[2] == LIMIT);
  /* A sold-out proof counts a shard without a floor as 0. */
  assert(allocated[1] >= 0 && allocated[2] >= 0);
  assert(!is(reach_resale_and_release_at_origin) || allocated[ORIGIN] >= 0)
}

inline begin_handoff(peer) {
  d_step {
    pending_count[_pid] > 0 && handoff_count < HANDOFFS;
    pending_count[_pid]--;
    source[handoff_count] = _pid; target[handoff_count] = peer; is_in_doubt[handoff_count] = true;
    handoff_count++
  }
}

#define may_decide(id) (id < handoff_count && target[id] == _pid && \
  (decision[id] == UNDECIDED || is(bug_handoff_applied_twice) && decision[id] == APPLIED && free[_pid] < 2))

inline serve_handoff(id) {
  if
  :: d_step { /* a match: the release and a grant in one log entry leave the counters as they are */
       may_decide(id) && grant_count < MAX_GRANTS;
       decision[id] = APPLIED; sent_applied[id] = true; kept_count[_pid]++; grant_count++;
       check_invariants()
     }
  :: d_step { /* a decrement within the slack */
       may_decide(id) && may_decrement(_pid);
       decision[id] = APPLIED; sent_applied[id] = true; allocated[_pid]--; free[_pid]++;
       check_invariants()
     }
  :: d_step {
       may_decide(id) && decision[id] == UNDECIDED;
       decision[id] = (is(bug_rejection_not_saved) -> UNDECIDED : REJECTED); sent_rejected[id] = true
     }
  :: d_step { /* the home shard ends the grant's record, and keeps its counters */
       is_in_doubt[id] && source[id] == _pid && sent_applied[id];
       is_in_doubt[id] = false;
       if
       :: is(bug_home_frees_units_too) && may_decrement(_pid) -> allocated[_pid]--; free[_pid]++
       :: else
       fi
     }
  :: d_step {
       is_in_doubt[id] && source[id] == _pid && (sent_rejected[id] || is(bug_handoff_times_out));
       is_in_doubt[id] = false; pending_count[_pid]++
     }
  fi
}

active [SHARDS] proctype run_shard() {
  if
  :: d_step { _pid == 0; allocated[HOME] = 1; kept_count[HOME] = 1; is_started = true }
  :: _pid > 0 && is_started
  fi;
  do
  :: d_step { kept_count[_pid] > 0; kept_count[_pid]--; pending_count[_pid]++ }
  :: d_step {
       pending_count[_pid] > 0 && may_decrement(_pid);
       pending_count[_pid]--; allocated[_pid]--; free[_pid]++; check_invariants()
     }
  :: d_step {
       free[_pid] > 0 && grant_count < MAX_GRANTS;
       free[_pid]--; allocated[_pid]++; kept_count[_pid]++; grant_count++; check_invariants()
     }
  :: d_step { free[_pid] > 0; free[_pid]--; free[(_pid + 1) % SHARDS]++ } /* a transfer */
  :: begin_handoff((_pid + 1) % SHARDS)
  :: begin_handoff((_pid + 2) % SHARDS)
  :: serve_handoff(0)
  :: serve_handoff(1)
  :: serve_handoff(2)
  od
}
