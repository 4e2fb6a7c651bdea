/*
 * Choices (orders.md).
 *
 * Copies of one request ask for two units, or at least one, of either of two pools. Other buyers take and return units,
 * and a cut may hide those of other shards. A bound is any number that is true at one instant of the call; bound.pml
 * justifies that.
 */
mtype = {
  correct,
  bug_refusal_uses_full_quantity,
  bug_first_short_pool_refuses,
  bug_unreachable_counts_as_short,
  bug_preference_ignored,
  bug_id_dropped_with_chosen_pool,
  reach_partial_grant_of_second_pool_in_cut
};
#include "variant.h"

#define QUANTITY 2
#define MIN_QUANTITY 1

byte local_units[2], remote_units[2], sold[2];
byte cap[2], min_unallocated[2];
bool is_unreachable[2], is_deleted[2];
bool is_waiting, is_overdue, is_cut, is_decided;
byte chosen_pool, decision_count;

#define unallocated(pool) (local_units[pool] + remote_units[pool])
#define is_short(pool) (cap[pool] < (is(bug_refusal_uses_full_quantity) -> QUANTITY : MIN_QUANTITY) || \
  is_unreachable[pool] && is(bug_unreachable_counts_as_short))
#define is_candidate(pool) (!is_deleted[pool] && !is_short(pool) && !is_unreachable[pool])
#define is_preferred(pool) (is_candidate(pool) && (!is_candidate(1 - pool) || cap[pool] >= cap[1 - pool] + pool))
#define is_refusable(pool) (is_deleted[pool] || is_short(pool))
#define is_forgotten (is_deleted[0] && is_deleted[1] || is_deleted[chosen_pool] && is(bug_id_dropped_with_chosen_pool))

inline end_call() {
  is_waiting = false; is_overdue = false; cap[0] = 0; cap[1] = 0; min_unallocated[0] = 0; min_unallocated[1] = 0;
  is_unreachable[0] = false; is_unreachable[1] = false
}

inline decide(pool) {
  is_decided = true; chosen_pool = pool; decision_count++;
  assert(decision_count == 1);
  end_call()
}

inline serve_pool(pool) {
  if
  :: d_step { remote_units[pool] > 0 && !is_cut; remote_units[pool]--; local_units[pool]++ }
  :: d_step { local_units[pool] > 0; local_units[pool]--; remote_units[pool]++ }
  :: d_step { sold[pool] > 0; sold[pool]--; remote_units[pool]++ }
  :: d_step {
       remote_units[pool] > 0;
       remote_units[pool]--; sold[pool]++;
       min_unallocated[pool] = (unallocated(pool) < min_unallocated[pool] -> unallocated(pool) : min_unallocated[pool])
     }
  :: d_step { !is_deleted[pool]; is_deleted[pool] = true }
  :: d_step { is_waiting && unallocated(pool) < cap[pool]; cap[pool]-- }
  :: d_step { is_waiting && is_cut && local_units[pool] < MIN_QUANTITY; is_unreachable[pool] = true }
  :: d_step {
       is_waiting && !is_overdue && is_candidate(pool) && (is_preferred(pool) || is(bug_preference_ignored)) && local_units[pool] >= cap[pool];
       assert(cap[pool] == QUANTITY || min_unallocated[pool] <= cap[pool]);
       assert(is_deleted[1 - pool] || is_unreachable[1 - pool] || min_unallocated[1 - pool] + pool <= cap[pool]);
       local_units[pool] = local_units[pool] - cap[pool];
       decide(pool)
     }
  :: d_step {
       is_overdue && !is_deleted[pool] && local_units[pool] >= MIN_QUANTITY;
       assert(!is(reach_partial_grant_of_second_pool_in_cut) || !is_cut || pool == 0 || local_units[1] > 1 || remote_units[0] == 0);
       local_units[pool] = 0;
       decide(pool)
     }
  fi
}

active proctype run_home() {
  atomic { remote_units[0] = QUANTITY; remote_units[1] = QUANTITY }
  do
  :: serve_pool(0)
  :: serve_pool(1)
  :: is_cut = !is_cut
  :: d_step {
       !is_waiting && (!is_decided || is_forgotten);
       is_waiting = true; cap[0] = QUANTITY; cap[1] = QUANTITY; min_unallocated[0] = unallocated(0); min_unallocated[1] = unallocated(1)
     }
  :: d_step { is_waiting && !is_overdue; is_overdue = true }
  :: d_step { is_waiting; end_call() } /* a 503, a 404 or a failover */
  :: d_step {
       is_waiting && is_refusable(0) && (is_refusable(1) || is(bug_first_short_pool_refuses)) && !(is_deleted[0] && is_deleted[1]);
       assert((is_deleted[0] || min_unallocated[0] < MIN_QUANTITY) && (is_deleted[1] || min_unallocated[1] < MIN_QUANTITY));
       decide(0)
     }
  od
}
