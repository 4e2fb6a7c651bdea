/*
 * The timing of one lease (sold-out.md) on two clocks that drift, with delayed messages.
 *
 * Property: the holder's lease has expired by the time that the grant is no longer outstanding.
 * Only a slow holder is dangerous: its clock misses up to one tick in every 16 of the grantor's,
 * and a whole lease duration in a suspend, which the wall clock reveals.
 *
 * A leader's confirmation has the same timing. The proposal is the Request, the commit is the Grant,
 * the successor's election is the receipt of the Request, and the duration is C.
 */
mtype = {
  correct,
  bug_no_drift_margin,
  bug_lease_timed_from_receipt,
  bug_clock_read_before_request,
  bug_suspend_voids_nothing,
  bug_grant_after_suspend_accepted,
  reach_lease_in_use
};
#include "variant.h"

#define LEASE 16
#define DRIFT_PERIOD 16
#define MAX_TIME 36
#define NONE 255

byte grantor_clock, holder_clock;
byte ticks_until_drift;
byte requested_at = NONE, received_at = NONE, expires_at;
bool is_accepted, is_void;

#define get_duration (is(bug_no_drift_margin) -> LEASE : LEASE * 15 / 16)
#define is_unexpired (is_accepted && !is_void && holder_clock < expires_at)

active proctype run_lease() {
  do
  :: d_step { requested_at == NONE; requested_at = holder_clock }
  :: d_step {
       received_at == NONE && (requested_at != NONE || is(bug_clock_read_before_request));
       received_at = grantor_clock
     }
  :: d_step {
       requested_at != NONE && received_at != NONE && !is_accepted;
       is_accepted = true;
       is_void = is_void && !is(bug_grant_after_suspend_accepted);
       expires_at = (is(bug_lease_timed_from_receipt) -> holder_clock : requested_at) + get_duration
     }
  :: d_step {
       grantor_clock < MAX_TIME;
       grantor_clock++; holder_clock++;
       ticks_until_drift = (ticks_until_drift > 0 -> ticks_until_drift - 1 : 0)
     }
  :: d_step {
       grantor_clock < MAX_TIME && ticks_until_drift == 0;
       grantor_clock++;
       ticks_until_drift = DRIFT_PERIOD - 1
     }
  :: d_step { /* a suspend of the holder (holder rule 4) */
       grantor_clock + LEASE <= MAX_TIME && requested_at != NONE;
       grantor_clock = grantor_clock + LEASE;
       is_void = !is(bug_suspend_voids_nothing)
     }
  :: d_step { is_unexpired; assert(grantor_clock < received_at + LEASE && !is(reach_lease_in_use)) }
  od
}
