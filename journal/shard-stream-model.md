# What the model of the stream protocol found

## Problem

The [stream protocol and its six amendments](shard-streams.md) were designed apart. Five small models covered one part each, none had deposed leaders or drift, and the prototype's oracle ran with snapshots.
Removing snapshots and adding pages changes what an acknowledgement means, so the combination could not be assumed safe. It was not.

## Holes in the combined rules

Most were found by reasoning while writing the models, and then confirmed by a seeded bug that restores the earlier rule. Each ends in a false `sold_out`. None could oversell.

| Earlier rule | Counterexample | [Rule](../spec/streams.md#safety-rules) now | Variant (`bug_` omitted) |
| --- | --- | --- | --- |
| A new leader acknowledges nothing for `C` | It gets an ack from the holder's deposed leader, while its own predecessor leases to the holder's new one | 1: it sends nothing | `grantor_sends_in_takeover_wait` |
| A lowering is dated by the packet that has its record | That packet is lost. The resend's first page has a higher number but not the record, and is acknowledged | 4: only complete packets count | `resent_record_keeps_sequence` |
| A new session clears the views | The sender concludes that this holder needs no lowering, while the holder's members still have bounds | 10: every possible holder | `reset_forgets_holder`, `reset_forgets_heard_time` |
| An ack waits for revocations "in those pools" | Without a snapshot, a packet names no pool. Or the broker has just dropped that floor, so the packet changes nothing | 11: in every pool | `ack_covers_only_own_effects` |
| The floor is at most the count | An uncommitted grant hides a member's lowering, the ack leaves early, and a failover loses the grant | 5: the stable count | `floor_of_uncommitted_count` |
| A broker's own bound uses its count | The count still has a handed return that was answered early | 7: less `returning` | `own_bound_counts_answered` |
| A member keeps the longest bound lease | A new bound, behind a shorter lease, stands under another pool's | 8: each packet replaces it | `bound_lease_is_maximum`, `incomplete_packet_keeps_lease` |
| Added sites start at 0, and so may be omitted | A hand-off makes such a site's count negative | 14: initial sites only | `handoff_to_added_site` |
| Holds over 2 s overdue leave the floor | Leases that were already given run up to 1.7 s longer | 13: earlier, by those leases | `overdue_ignores_leases` |
| A fence books the totals, without `RetiredCount` | Floors from before and after it count a handed unit twice | 2: equal numbers of recoveries | `floors_summed_across_fence` |
| A new leader's ack covers its predecessors | A retired incarnation keeps running with its leases | 17: a frozen shard waits | `successor_acknowledges_at_once` |

For added sites, the other option was a bound over the committed map version, with registrars that revoke all bounds before they confirm. It would turn every `sold_out` into `503` while an added site is registered but down.
The chosen rule costs only the hand-offs to added sites, which lowered a p99 for remote buyers from 404 to 58 ms in simulation.

Two holes concern progress, and were only reasoned. A leader whose commits take over 94 ms is never confirmed, so a packet may also leave after a later commit.
And with heartbeats every 250 ms, an echo can be 500 ms old at the next renewal, while a member's lease is held for 469.

## Wrong guesses

- **The search refuted one of the new rules.** Sequence numbers that never restart seemed to make session numbers needless. But after a reset, a resend that continues from the peer's last packet can continue the
  *earlier* session, whose queued lowerings the reset had discarded. Rule 3 forbids that (`resend_into_earlier_session`).
- **A fence cannot treat an old floor as merely high enough.** The first fence model lowered a view only to the new count. The fence had raised that count, so a return passed, and a holder that had not fenced added the old floor to the
  retired home's. Rule 12 already covers it, by ending all earlier floors (`floor_outlives_fence`).
- **Two seeded bugs passed at first because leases were one tick long.** Such a lease is valid only at its start, so a chain of two is no longer than one. They are now two ticks, and the wait is exact.
- **One seeded bug was no bug.** Clearing views need not lower the floor at once, if that happens before the next packet. Rule 5 says so.

## Keeping the search small

Absolute clocks and numbered packets had limited the earlier models to two or three ticks and packets, at 13 to 22 million states. `streams.pml` has timers that count down, and one bit for "built after the last lowering".
Its runs therefore have any number of ticks, packets, resets and failovers, in 0.1 to 1.2 million states per set of bounds. Sequence numbers and terms are checked apart, on one stream.
Four streams at once did not finish within 7 million states, so each set of bounds has at most three. All variants in CI take 90 s of one core.
