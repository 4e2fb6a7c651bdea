/*
 * Rule 18 of recovery.md. Any of three voters move to other machines at once, with copies of their files or with clones
 * of their volumes, and the former machines keep their directories and watermarks. One other voter may be down, and one
 * may start on an empty directory. The running ones end their polls, by a vouch if they need one, and sell. Any moved
 * nodes then return. There are no logs and no witnesses.
 *
 * Property: voters that have proof and lack the sale are a quorum only if no voter was skipped, and two moved of which
 * at most one was a copy.
 */
mtype = {
  correct,
  bug_moved_disk_skips_voter,
  bug_only_copies_count_as_moved,
  bug_moved_copies_confirm_each_other,
  reach_vouch_for_moved_copy,
  reach_loss_after_move_with_clone
};
#include "variant.h"

#define ALL_VOTERS 7 /* sets are bit masks */
#define is_quorum(voters) (((voters) & (voters) - 1) != 0)
#define needs_vouch (stopped != 0 || is_quorum(copied | wiped))
#define is_refused \
  (stopped != 0 && (is(bug_only_copies_count_as_moved) -> copied : moved) != 0 && !is(bug_moved_disk_skips_voter) || \
   is_quorum(copied) && !is(bug_moved_copies_confirm_each_other))

byte moved, copied, stopped, wiped, returned;

init {
  atomic {
    select(moved : 1 .. ALL_VOTERS); select(copied : 0 .. ALL_VOTERS); select(returned : 0 .. ALL_VOTERS);
    select(stopped : 0 .. ALL_VOTERS); select(wiped : 0 .. ALL_VOTERS); skip;
    d_step { copied = copied & moved; returned = returned & moved; stopped = stopped & ~moved; wiped = wiped & ~(moved | stopped) }
  }
  d_step { /* Every running voter syncs the new runs and the sale. */
    !is_quorum(stopped | wiped) && !(needs_vouch && is_refused);
    assert(!is(reach_vouch_for_moved_copy) || !needs_vouch);
    if
    :: is_quorum(returned | stopped) -> assert(stopped == 0 && !is_quorum(copied) && !is(reach_loss_after_move_with_clone))
    :: else
    fi
  }
}
