/*
 * A broker whose count may be negative ("Overdrafts" in sold-out.md).
 *
 * The pool has one unit. The origin's count is -1 and the holder's is 1, because the holder's
 * release was resold at the borrower, whose count is 0. The holder sums the floors of all three.
 * leases.pml shows that a floor binds its grantor while it is in use, so a lease is granted and
 * received in one step, and a lost one is a step not taken. Each timer counts down to 0.
 */
mtype = {
  correct,
  bug_required_floor_omitted,
  bug_fallback_floor_is_required_one,
  bug_unrecorded_floor_is_required_one,
  bug_overdraft_before_commit,
  bug_overdraft_before_leases_end,
  bug_overdraft_ignores_takeover_wait,
  bug_new_leader_skips_wait,
  bug_overdraft_ignores_slack,
  reach_release_without_lease,
  reach_refusal_with_overdraft
};

#include "variant.h"

#define L 2
#define C 2

/* The origin. A deposed leader stays confirmed for takeover_time. */
bool is_required, is_committed, is_waiting, deposed_is_required, sent_grant;
byte wait_time, takeover_time;

/* The borrower. Its outstanding grants have a count of at most outstanding_count. */
bool has_row, has_overdraft;
short count, outstanding_count;
byte outstanding_time;

/* The holder's leases. */
bool requires_borrower, names_borrower;
short borrower_floor;
byte origin_lease_time, borrower_lease_time;

#define count_down(timer) timer = (timer > 0 -> timer - 1 : 0)
#define has_borrower_lease (borrower_lease_time > 0)
#define floor_sum (has_borrower_lease -> borrower_floor : 0)
#define has_bound (origin_lease_time > 0 && \
  (!requires_borrower || has_borrower_lease && names_borrower || is(bug_required_floor_omitted)))

active proctype run_sites() {
  do
  :: d_step {
       count_down(wait_time); count_down(takeover_time); count_down(outstanding_time);
       count_down(origin_lease_time); count_down(borrower_lease_time)
     }

  /* The origin */
  :: d_step { requires_borrower = is_required; origin_lease_time = L }
  :: d_step { takeover_time > 0; requires_borrower = deposed_is_required; origin_lease_time = L }
  :: d_step { /* the first request in a term */
       !is_waiting;
       if
       :: is(bug_overdraft_before_leases_end) || is(bug_new_leader_skips_wait) && is_committed -> wait_time = 0
       :: else -> wait_time = (is(bug_overdraft_ignores_takeover_wait) -> L : C + L)
       fi;
       is_required = true; is_waiting = true
     }
  :: d_step { is_required; is_committed = true }
  :: d_step { is_waiting && wait_time == 0 && (is_committed || is(bug_overdraft_before_commit)); sent_grant = true }
  :: d_step { /* a failover */
       takeover_time == 0;
       deposed_is_required = is_required; takeover_time = C;
       is_required = is_committed; is_waiting = false; wait_time = 0
     }

  /* The borrower, or a fallback broker of its site */
  :: has_row = true
  :: d_step { sent_grant && has_row; has_overdraft = true }
  :: d_step {
       has_row;
       outstanding_count = (outstanding_time > 0 && outstanding_count > count -> outstanding_count : count);
       outstanding_time = L; borrower_floor = count; names_borrower = true; borrower_lease_time = L
     }
  :: d_step { !has_row; borrower_floor = 0; names_borrower = is(bug_unrecorded_floor_is_required_one); borrower_lease_time = L }
  :: d_step { borrower_floor = 0; names_borrower = is(bug_fallback_floor_is_required_one); borrower_lease_time = L }
  :: d_step { /* the release of the resold unit */
       has_overdraft && count == 0 && (outstanding_time == 0 || outstanding_count < 0 || is(bug_overdraft_ignores_slack));
       count = -1;
       assert(!is(reach_release_without_lease) || has_borrower_lease)
     }
  :: d_step { count == -1; count = 0 } /* a grant */

  /* The holder refuses a request for one unit. */
  :: d_step {
       has_bound && floor_sum >= 0;
       assert(count == 0);
       assert(!is(reach_refusal_with_overdraft) || !has_overdraft)
     }
  od
}
