/*
 * The longest chain of leases (streams.md) on clocks that drift, with delayed packets.
 *
 * Property: the chain has ended when a member's new leader has waited C + Lm + L on its own clock.
 *
 * In turn, the deposed leader is confirmed, its broker holds the floor, another broker holds that
 * broker's floor, and its member holds a bound. Each passes it on at any time before its lease ends.
 * In one tick of the waiting leader, the holder's clock advances by 15 or 16 sixteenths of a tick.
 * Each echo is the latest possible. clocks.pml covers suspends.
 */
mtype = {
  correct,
  bug_no_margin_on_confirmation,
  bug_no_margin_on_member_lease,
  bug_no_margin_on_broker_lease,
  bug_lease_timed_from_receipt,
  bug_bound_gets_whole_lease,
  reach_bound_until_last_tick
};
#include "variant.h"

#define CONFIRMATION 16
#define MEMBER_LEASE 16
#define LEASE 32
#define WAIT (CONFIRMATION + MEMBER_LEASE + LEASE)

#define DEPOSED_LEADER 0
#define OWN_BROKER 1
#define OTHER_BROKER 2
#define BOUND_HOLDER 3

#define get_held_time(duration, has_no_margin) (duration * (has_no_margin -> 16 : 15))

byte elapsed, holder = DEPOSED_LEADER;
short remaining; /* In sixteenths of a tick. The lease still holds at 0. */
bool is_received = true;

inline advance_clocks(sixteenths) {
  elapsed++;
  remaining = remaining - (is_received || !is(bug_lease_timed_from_receipt) -> sixteenths : 0)
}

active proctype run_chain() {
  remaining = get_held_time(CONFIRMATION, is(bug_no_margin_on_confirmation));
  do
  :: d_step { remaining >= 0 && elapsed <= WAIT; advance_clocks(15) }
  :: d_step { remaining >= 0 && elapsed <= WAIT; advance_clocks(16) }
  :: d_step { !is_received; is_received = true }
  :: d_step {
       is_received && remaining >= 0 && holder < BOUND_HOLDER;
       holder++; is_received = false;
       if
       :: holder == OWN_BROKER -> remaining = get_held_time(MEMBER_LEASE, is(bug_no_margin_on_member_lease))
       :: holder == OTHER_BROKER || holder == BOUND_HOLDER && is(bug_bound_gets_whole_lease) ->
            remaining = get_held_time(LEASE, is(bug_no_margin_on_broker_lease))
       :: else
       fi
     }
  :: d_step {
       is_received && remaining >= 0;
       assert(elapsed <= WAIT);
       assert(!is(reach_bound_until_last_tick) || holder < BOUND_HOLDER || elapsed < WAIT)
     }
  od
}
