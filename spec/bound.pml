/*
 * Counts, count reports and refusals (sold-out.md), beside hand-offs and a raise of the limit.
 * Transfers change no count, so any shard may grant any unallocated unit. leases.pml covers
 * invalidations and failover, so here a broker's count falls only within its slack or after its
 * floor has expired.
 *
 * Properties: a refusal is true at some instant of its call, and no count is lost.
 * Shards 0 and 1 are the brokers of sites 0 and 1, and shard 0 is the origin. Shard n + 2 is the
 * member of site n. Every total that was ever reported stays deliverable, any number of times or never.
 */
mtype = {
  correct_count_reports,              /* REPORTS */
  bug_report_announced_before_commit, /* REPORTS */
  bug_report_stays_in_count,          /* REPORTS */
  bug_report_added_twice,             /* REPORTS */
  bug_older_total_accepted,           /* REPORTS */
  bug_report_undone_on_timeout,       /* REPORTS */
  bug_member_count_below_zero,        /* REPORTS */
  bug_broker_count_below_zero,        /* REPORTS */
  reach_refusal_by_reports,           /* REPORTS */
  reach_handoff_overtakes_report,     /* REPORTS */
  correct_refusals,                   /* CALLS */
  bug_bound_without_origin,           /* CALLS */
  bug_fallback_floor_is_origins,      /* CALLS */
  bug_origin_floor_before_creation,   /* CALLS */
  bug_raise_ignores_slack,            /* CALLS */
  bug_limit_increased_outside_origin, /* CALLS */
  bug_floor_added_twice,              /* CALLS */
  bug_sum_uses_latest_expiry,         /* CALLS */
  bug_clock_read_before_floor,        /* CALLS */
  bug_instant_lease_for_later_call,   /* CALLS */
  reach_refusal_by_instant_lease      /* CALLS */
};
#include "variant.h"

#ifdef REPORTS
#define MAX_REPORTED 2 /* per member */
#define LEASE 1
#else
#define MAX_REPORTED 0
#define LEASE 2
#endif
#define SITES 2
#define SHARDS 4
#define ORIGIN 0
#define MAX_LIMIT 2 /* The pool is created with one unit, and raised by one. */
#define OFFSET 16   /* added to every count and floor, because Promela's byte is unsigned */

typedef Lease { byte floor = OFFSET; byte remaining_ticks; bool includes_origin };
Lease floors[SITES], bound;
byte counts[SHARDS] = OFFSET;
byte sent_totals[SITES], announced_totals[SITES], received_totals[SITES];
byte limit, unallocated;

/* One call, and the Request that the bound responds to. */
bool has_call, is_requested_in_call;
byte lowest_unallocated;

#define get_unreceived(index) (sent_totals[index] - received_totals[index])
#define is_unexpired(lease) (lease.remaining_ticks > 0)
#define site (_pid % SITES)
#define is_broker (_pid < SITES)
#define has_slack (!is_broker || !is_unexpired(floors[site]) || counts[_pid] > floors[site].floor)
#define has_count \
  (_pid == ORIGIN || counts[_pid] > OFFSET || counts[_pid] == OFFSET && \
   (is_broker -> is(bug_broker_count_below_zero) : is(bug_member_count_below_zero)))

inline clear_lease(lease) {
  lease.floor = OFFSET; lease.remaining_ticks = 0; lease.includes_origin = false
}

inline receive_report(total) {
  d_step {
    is_broker && total <= announced_totals[site] &&
    (total > received_totals[site] || is(bug_older_total_accepted));
    counts[_pid] = counts[_pid] + total - (is(bug_report_added_twice) -> 0 : received_totals[site]);
    received_totals[site] = total
  }
}

active [SHARDS] proctype run_shard() {
  do
  :: d_step { /* The first mint needs no slack. */
       limit < MAX_LIMIT && (_pid == ORIGIN || limit > 0 && is(bug_limit_increased_outside_origin)) &&
       (limit == 0 || has_slack || is(bug_raise_ignores_slack));
       limit++; unallocated++; counts[_pid]--
     }
  :: d_step { /* A grant. Hand-offs let counts diverge without limit, so the model sets one. */
       unallocated > 0 && counts[_pid] < OFFSET + MAX_LIMIT;
       unallocated--; counts[_pid]++;
       lowest_unallocated = (unallocated < lowest_unallocated -> unallocated : lowest_unallocated)
     }
  :: d_step { /* Through a hand-off, any shard may apply the release of any allocated unit. */
       unallocated < limit && has_count && has_slack;
       unallocated++; counts[_pid]--;
       assert(!is(reach_handoff_overtakes_report) || get_unreceived(1) == 0 || unallocated < limit)
     }
  :: d_step { /* a count report */
       !is_broker && counts[_pid] > OFFSET && sent_totals[site] < MAX_REPORTED;
       counts[_pid] = counts[_pid] - !is(bug_report_stays_in_count);
       sent_totals[site]++;
       announced_totals[site] = sent_totals[site]
     }
  :: d_step { /* The leader then fails, and its entry is lost. */
       is(bug_report_announced_before_commit) && !is_broker && counts[_pid] > OFFSET;
       announced_totals[site] = sent_totals[site] + 1
     }
  :: d_step {
       is(bug_report_undone_on_timeout) && !is_broker && sent_totals[site] > 0;
       sent_totals[site]--; counts[_pid]++
     }
  :: receive_report(1)
  :: receive_report(2)
  :: d_step { /* Floors only rise while one is unexpired, so the newest covers the older ones. */
       is_broker;
       floors[site].floor = counts[_pid];
       floors[site].remaining_ticks = LEASE;
       floors[site].includes_origin =
         _pid == ORIGIN && (limit > 0 || is(bug_origin_floor_before_creation))
     }
  od
}

inline add_floor(input) {
  if
  :: is_unexpired(input) || is(bug_clock_read_before_floor) && input.floor != OFFSET ->
     bound.floor = bound.floor + input.floor - OFFSET;
     bound.includes_origin = bound.includes_origin || input.includes_origin;
     bound.remaining_ticks =
       (!is_unexpired(bound) ||
        (input.remaining_ticks < bound.remaining_ticks) != is(bug_sum_uses_latest_expiry) ->
          input.remaining_ticks : bound.remaining_ticks)
  :: else
  fi
}

/* The Request has no delay, which makes its response valid for the most calls. */
inline start_bound(input) {
  clear_lease(bound); is_requested_in_call = has_call; add_floor(input)
}

/* A sum that omits a site is the same as one with a fallback broker's floor of 0. */
active proctype compute_bounds() {
  do
  :: d_step { start_bound(floors[0]) }
  :: d_step { start_bound(floors[1]); bound.includes_origin = is(bug_fallback_floor_is_origins) }
  :: d_step { start_bound(floors[0]); add_floor(floors[1]) }
  :: d_step { /* A fallback broker adds a floor that it holds to the broker's bound. */
       is(bug_floor_added_twice);
       start_bound(floors[0]); add_floor(floors[1]); add_floor(floors[1])
     }
  od
}

/* A shard refuses every quantity above -bound, so -bound must cover the unallocated units. */
#define may_refuse (bound.includes_origin || is(bug_bound_without_origin))
#define is_covered(unit_count) (unit_count == 0 || unit_count <= OFFSET - bound.floor)

active proctype refuse_calls() {
  do
  :: d_step {
       may_refuse && is_unexpired(bound) && !is(bug_clock_read_before_floor);
       assert(is_covered(unallocated));
       assert(!is(reach_refusal_by_reports) || bound.floor < OFFSET || limit < MAX_LIMIT ||
              received_totals[0] != 1 || received_totals[1] != 1)
     }
#ifdef CALLS
  :: d_step { !has_call && limit > 0; has_call = true; lowest_unallocated = unallocated }
  :: d_step { /* An instant lease is a bound that has expired. */
       may_refuse && has_call && (is_requested_in_call || is(bug_instant_lease_for_later_call));
       assert(is_covered(lowest_unallocated));
       assert(!is(reach_refusal_by_instant_lease) || is_covered(unallocated))
     }
#endif
  :: d_step { /* Once every count is reported and received, the brokers' counts are an exact bound. */
       is(correct_count_reports);
       assert(counts[0] + counts[1] + counts[2] + counts[3] + get_unreceived(0) + get_unreceived(1) +
              unallocated == SHARDS * OFFSET)
     }
  od
}

/* A broker that read its clock when the call arrived sees no floor expire after that. */
inline count_down(lease) {
  if
  :: lease.remaining_ticks > 1 -> lease.remaining_ticks--
  :: lease.remaining_ticks <= 1 && is(bug_clock_read_before_floor) && has_call ->
     lease.remaining_ticks = 0
  :: else -> clear_lease(lease)
  fi
}

active proctype advance_clock() {
  do
  :: d_step {
       count_down(floors[0]); count_down(floors[1]);
       bound.remaining_ticks = bound.remaining_ticks - is_unexpired(bound)
     }
  od
}
