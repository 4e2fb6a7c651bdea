/*
 * Parents (orders.md).
 *
 * A parent of one unit has its origin at shard 0. A child of two units is created at shard 1, while either pool may be
 * deleted. Each step commits at once and a transfer arrives once; transfers.pml justifies that.
 */
mtype = {
  correct,
  bug_rights_arrive_without_parent,
  bug_waiter_not_restarted,
  bug_child_created_before_registration,
  bug_deletion_checks_children_once,
  bug_parent_released_alone,
  reach_parent_deleted_after_child
};
#include "variant.h"

#define PARENT 0
#define CHILD 1
#define at(shard, pool) (2 * (shard) + (pool))

byte free_units[4], in_flight[4];
bool has_tombstone[4], knows_parent[2];
bool is_waiting[2], plan_has_parent[2];
byte child_allocated, parent_allocated;
bool is_registered, is_created, is_deleting;

#define has_child (is_registered && !has_tombstone[at(0, CHILD)])
#define can_take(pool) (free_units[at(_pid, pool)] > 0 && !has_tombstone[at(_pid, pool)])

inline move_pool(pool) {
  if
  :: d_step { can_take(pool); free_units[at(_pid, pool)]--; in_flight[at(1 - _pid, pool)]++ }
  :: d_step {
       in_flight[at(_pid, pool)] > 0;
       in_flight[at(_pid, pool)]--; free_units[at(_pid, pool)]++;
       if
       :: pool == CHILD && !is(bug_rights_arrive_without_parent) ->
          knows_parent[_pid] = true;
          plan_has_parent[_pid] = plan_has_parent[_pid] || is_waiting[_pid] && !is(bug_waiter_not_restarted)
       :: else
       fi
     }
  :: d_step { has_tombstone[at(1 - _pid, pool)] && !has_tombstone[at(_pid, pool)]; has_tombstone[at(_pid, pool)] = true }
  fi
}

active [2] proctype run_shard() {
  d_step { free_units[at(_pid, PARENT)] = free_units[at(_pid, PARENT)] + (_pid == 0) }
  do
  :: move_pool(PARENT)
  :: move_pool(CHILD)
  :: d_step { _pid == 0 && !is_registered && !has_tombstone[at(0, PARENT)]; is_registered = true }
  :: d_step {
       _pid == 1 && !is_created && (is_registered || is(bug_child_created_before_registration));
       is_created = true; knows_parent[1] = true; free_units[at(1, CHILD)] = 2;
       assert(!has_tombstone[at(0, PARENT)])
     }
  :: d_step { /* a request; the child's origin refuses one before the creation */
       !is_waiting[_pid] && (_pid == 0 || is_created);
       is_waiting[_pid] = true; plan_has_parent[_pid] = knows_parent[_pid]
     }
  :: d_step {
       is_waiting[_pid] && can_take(CHILD) && (can_take(PARENT) || !plan_has_parent[_pid]);
       free_units[at(_pid, CHILD)]--; child_allocated++;
       free_units[at(_pid, PARENT)] = free_units[at(_pid, PARENT)] - plan_has_parent[_pid];
       parent_allocated = parent_allocated + plan_has_parent[_pid];
       is_waiting[_pid] = false; plan_has_parent[_pid] = false;
       assert(child_allocated <= 1)
     }
  :: d_step {
       parent_allocated > 0;
       parent_allocated--; free_units[at(_pid, PARENT)]++;
       if
       :: !is(bug_parent_released_alone) -> /* at any shard: a handoff also carries the Sale */
          child_allocated--; free_units[at(_pid, CHILD)]++;
          knows_parent[_pid] = true; plan_has_parent[_pid] = is_waiting[_pid]
       :: else
       fi
     }
  :: d_step { _pid == 1 && is_created && !has_tombstone[at(1, CHILD)]; has_tombstone[at(1, CHILD)] = true }
  :: d_step { _pid == 0 && !is_deleting && !has_child; is_deleting = true }
  :: d_step { /* the deletion has gathered the parent's units */
       _pid == 0 && is_deleting && can_take(PARENT);
       is_deleting = false;
       has_tombstone[at(0, PARENT)] = !has_child || is(bug_deletion_checks_children_once);
       assert(!has_tombstone[at(0, PARENT)] || !is_created || has_tombstone[at(1, CHILD)]);
       assert(!is(reach_parent_deleted_after_child) || !has_tombstone[at(0, PARENT)] || !is_created)
     }
  od
}
