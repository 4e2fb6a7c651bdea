# What the model of the stream protocol found

## Problem

The [stream protocol and its six amendments](shard-streams.md) were designed apart. Five small models covered one part each, none had deposed leaders or drift, and the prototype's oracle ran with snapshots.
Removing snapshots and adding pages changes what an acknowledgement means, so the combination could not be assumed safe. It was not.

## Holes in the combined rules

Most were found by reasoning while writing the models, and then confirmed by a seeded bug that restores the earlier rule. Each ends in a false `sold_out`. None could oversell.
Commit `7c2cfa04` has the models and the rules of that stage, and the variants named here.

| Earlier rule | Counterexample | Correction | Variant (`bug_` omitted) |
| --- | --- | --- | --- |
| A new leader acknowledges nothing for `C` | It gets an ack from the holder's deposed leader, while its own predecessor leases to the holder's new one | It counts no ack of a packet from that time | `grantor_sends_in_takeover_wait` |
| A lowering is dated by the packet that has its record | That packet is lost. The resend's first page has a higher number but not the record, and is acknowledged | Only complete packets count | `resent_record_keeps_sequence` |
| A new session clears the views | The sender concludes that this holder needs no lowering, while the holder's members still have bounds | Lowerings and granted leases outlive a session | `reset_forgets_holder`, `reset_forgets_heard_time` |
| An ack waits for revocations "in those pools" | Without a snapshot, a packet names no pool. Or the broker has just dropped that floor, so the packet changes nothing | In every pool | `ack_covers_only_own_effects` |
| The floor is at most the count | An uncommitted grant hides a member's lowering, the ack leaves early, and a failover loses the grant | The stable count | `floor_of_uncommitted_count` |
| A broker's own bound uses its count | The count still has a handed return that was answered early | Less `returning` | `own_bound_counts_answered` |
| A member keeps the longest bound lease | A new bound, behind a shorter lease, stands under another pool's | Each packet replaces the lease | `bound_lease_is_maximum`, `incomplete_packet_keeps_lease` |
| Added sites start at 0, and so may be omitted | A hand-off makes such a site's count negative | Hand-offs to initial sites only | `handoff_to_added_site` |
| Holds over 2 s overdue leave the floor | Leases that were already given run up to 1.7 s longer | Earlier, by those leases | `overdue_ignores_leases` |
| A fence books the totals, without `RetiredCount` | Floors from before and after it count a handed unit twice | Leases only between equal numbers of recoveries | `floors_summed_across_fence` |
| A new leader's ack covers its predecessors | A retired incarnation keeps running with its leases | A frozen shard waits | `successor_acknowledges_at_once` |

For added sites, the other option was a bound over the committed map version, with registrars that revoke all bounds before they confirm. It would turn every `sold_out` into `503` while an added site is registered but down.
The chosen rule costs only the hand-offs to added sites, which lowered a p99 for remote buyers from 404 to 58 ms in simulation.

Two holes concern progress, and were only reasoned. A leader whose commits take over 94 ms is never confirmed, and so would never send.
And with heartbeats every 250 ms, an echo can be 500 ms old at the next renewal, while a member's lease is held for 469.

## The rules as built

The Go code simplified those rules, and the models and [the specification](../spec/streams.md) now follow it.

| Change | Effect on the models |
| --- | --- |
| No hand-offs yet, so any missing floor but the origin's is 0 | Three of the eleven holes vanish. `correct_without_handoffs` confirms that floors may then be summed across a fence, but a frozen shard must still wait |
| Every packet replaces the lease, for floors too | Acknowledging an incomplete packet became harmless, since it ends the lease. Two seeded bugs stopped failing, and were deleted |
| Logged holder rows, instead of waiting for every possible holder | They need that replacement: a floor in a packet without a lease would otherwise stand under a lease from before the row's deletion (`packet_without_lease_keeps_it`) |
| A leader sends at any time, but echoes only what arrived in its tenure | Deposed leaders now run forever in the model. A plain report of delivery from one must not end a new leader's lowering, so bounds have an acknowledgement of their own (`deposed_holder_acknowledges`) |

## Wrong guesses

- **The search refuted one of the new rules.** Sequence numbers that never restart seemed to make session numbers needless. But after a reset, a resend that continues from the peer's last packet can continue the
  *earlier* session, whose queued lowerings the reset had discarded. Rule 3 forbids that (`rewind_into_earlier_session`).
- **A fence cannot treat an old floor as merely high enough.** The first fence model lowered a view only to the new count. The fence had raised that count, so a return passed, and a holder that had not fenced added the old floor to the
  retired home's. A new leader's lowering already covers it, by ending all earlier floors (`floor_outlives_fence`).
- **Two seeded bugs passed at first because leases were one tick long.** Such a lease is valid only at its start, so a chain of two is no longer than one. They are now two ticks, and the wait is exact.
- **One seeded bug was no bug.** Clearing views need not lower the floor at once, if that happens before the next packet. Rule 7 says so.

## Keeping the search small

Absolute clocks and numbered packets had limited the earlier models to two or three ticks and packets, at 13 to 22 million states. `streams.pml` has timers that count down, and one bit for "built after the last lowering".
Its runs therefore have any number of ticks, packets, resets and failovers, in 0.1 to 1.4 million states per set of bounds. Sequence numbers and terms are checked apart, on one stream.
Four streams at once did not finish within 7 million states, so each set of bounds has at most three. All variants in CI take 79 s of one core, and include 66 seeded bugs.

The larger bounds ran once, and found no violation:

| Bounds | Millions of states |
| --- | --- |
| Delayed packets on two streams: member to broker to member; member to broker to broker; broker to broker to member | 38.0; 32.1; 46.8 |
| Holder rows, beside a member and two units; on a bound's stream | 1.3; 0.7 |
| A hand-off: at a third broker; at its two ends; with the home's packets delayed; with a member's bound | 0.4; 0.4; 8.8; 22.9 |
| One more packet: pages; terms | 36.0; 18.5 |

The bounds `EVERYTHING` join four delayed streams with every feature. They are too large for an exhaustive search. Three randomized bitstate searches of 12 million states each found nothing, which covers only a small part.
