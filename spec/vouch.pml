/*
 * A vouch that skips a voter (recovery.md). A moved node gets a vouch and sells. It then returns to its former machine,
 * whose stale watermark forms a proven quorum with the skipped voter. There are no logs and no reports. In each of the
 * two waits, a witness either responds within the timeout, or may never do so. Witnesses reboot at any time.
 *
 * Property: the former machine ends its poll after a sale only if no witness was reachable in both waits.
 */
mtype = {
  correct,
  bug_vouched_run_not_witnessed,
  bug_vouch_does_not_wait,
  bug_earlier_response_counted,
  bug_run_not_synced,
  bug_witnessed_run_ignored,
  reach_loss_after_unwitnessed_vouch
};
#include "variant.h"

#define WITNESSES 3
#define ALL_WITNESSES 7 /* sets are bit masks */
#define own_bit (1 << _pid)
#define has_wait_ended(reachable) (((reachable) & ~responders) == 0)

byte reachable_at_vouch, reachable_at_return;
byte written_runs, synced_runs, responders;
bool is_vouched, has_returned, is_proof_void;

active [WITNESSES] proctype run_witness() {
  do
  :: d_step { is_vouched && !has_returned && !is(bug_vouched_run_not_witnessed); written_runs = written_runs | own_bit }
  :: synced_runs = synced_runs | written_runs & own_bit
  :: written_runs = written_runs & (synced_runs | ~own_bit) /* a reboot */
  :: d_step {
       !has_returned &&
         (!is_vouched || is(bug_vouched_run_not_witnessed) || (is(bug_run_not_synced) -> written_runs : synced_runs) & own_bit);
       responders = responders | own_bit
     }
  :: d_step {
       has_returned;
       responders = responders | own_bit;
       is_proof_void = is_proof_void || (written_runs & own_bit) != 0 && !is(bug_witnessed_run_ignored)
     }
  od
}

init {
  atomic { select(reachable_at_vouch : 0 .. ALL_WITNESSES); select(reachable_at_return : 0 .. ALL_WITNESSES); skip }
  d_step { is_vouched = true; responders = (is(bug_earlier_response_counted) -> responders : 0) }
  d_step { has_wait_ended(reachable_at_vouch) || is(bug_vouch_does_not_wait); has_returned = true; responders = 0 }
  d_step {
    has_wait_ended(reachable_at_return) && !is_proof_void;
    assert((reachable_at_vouch & reachable_at_return) == 0);
    assert(!is(reach_loss_after_unwitnessed_vouch))
  }
}
