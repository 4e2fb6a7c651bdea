# Repeats wait for delivery

## Problem

With hashed ids, `tiers-1000` saturated setup C. With 40 brokers a response cost 7.2 rebalancing messages, and the ordinary p99 was 2,212 ms. With 12
brokers the cluster collapsed, at 147 messages. A budget on the recalls of fallback brokers, guessed from the code, had gained nothing:
see [scale-steps.md](scale-steps.md).

## A simulator that saturates

Work took no time in the simulator, so no feedback loop could appear there. `LimitCPU` now charges each loop iteration for its reads, writes, bytes and
disk jobs, and shares a host's cores among its busy loops. The costs are a rough fit to real runs, which spent about 125 µs per added packet.
Counting messages by kind then showed four loops at once. These runs have two sites of 200 nodes on ten hosts each, with their part of the workload.

| Per response, 12 brokers, 1 core per host | Unsaturated, 40 brokers | Before | Repeats wait for delivery | All three changes |
| --- | --- | --- | --- | --- |
| Demands of members; each has a lease request too | 0.66 | 5.3 | 2.6 | 1.95 |
| Existence queries and replies | under 0.02 | 5.0 | 1.9 | 0.38 |
| Probe packets | 0.89 | 1.7 | 1.5 | 0.95 |
| Responses in the third 2 s, of about 36,000 | all | 24,700 | 27,200 | 34,400 |

The first two saturated runs ended when a call had had no response for 5 s. The last run went on for 12 s, and drained in 3.4 s. With 0.7 cores and 40 brokers
it also kept over 80% of the offered rate after its first 2 s.

## Changes

1. **No copy is sent while the last one may be in a queue.** Envelopes carry the sender's clock and echo the receiver's, as probes already did. A repeat
   that is due waits until an echo has passed its last copy. A silent peer is probed within the budget. The echo also replaced a list of the messages that
   count as replies. That list had caused 0.87 probe packets per response in a *healthy* cluster, because a transfer that serves a demand was not on it. At 1.5
   cores per host, this change alone took the p99 of the large pools from 221 to 92 ms.
2. **A member asks the origin whether a pool exists only if its broker does not know the pool**, or is suspected. It used to ask after 20 ms.
3. **A leader that responds late gets longer timeouts**, for twice that round trip. Only a whole site could count as slow before. A broker shares its host equally
   with 19 nearly idle nodes, so it is slow while they are fast.

The price is that a message lost inside a site is repeated after about 300 ms instead of 100. Connections lose messages only when they break.

## Not built

**Admission for a whole site.** Units that arrive after their request has timed out serve its retry, so a saturated broker wastes no work, and its
batches grow with its queue. Once the loops were gone, goodput held without refusals.

**Spreading smaller parts over 200 shards** would spare most fetches, but every pool that sells a third of its units would then recall from all of them,
whatever its ids.

## Wrong guesses

- We took round trips from envelope echoes too. Those include the time for which the peer had nothing to send. Only probes measure them now.
- The detection of a lost quorum then took 1,140 ms instead of 940, and we blamed those samples. The cause was older: learning a route's term for the first time cleared
  the evidence against it, and the needless probes had always learned it early.

## A slow commit is a queue too

The test's workload costs 3.4 messages per response unsaturated, and its limit is 2.2 times that. One seed each:

| Cores per host | `57ca07e`: messages, p99 | Merged: messages, p99 |
| --- | --- | --- |
| 0.13 | | 5.9, 1.1 s |
| 0.11 | | 7.7, 2.0 s |
| 0.09 | | 10.3, 3.1 s |
| 0.07 | 6.7, 2.3 s | 14.5, 10.6 s |
| 0.06 | 8.1, 3.4 s | |
| 0.04 | 8.2, 12.4 s | |

The merged line saturates earlier: it has 10.5 fsyncs per response instead of 5.6, with `wal.bounds` and without the deferred third copy.
That is not the whole cause, since its messages keep growing with the queue. Disabling one rule at a time, at 0.07 cores:

| Disabled | Messages | Elections |
| --- | --- | --- |
| Nothing | 14.5 | 5 |
| Exclusive claims, their updates, counts while gathering, or small refills for waiting peers | 14.5 each | |
| A fallback broker's polls | 14.1 | 5 |
| Lease requests for an estimate | 13.0 | |
| Writes of `wal.bounds` | 34.0 | 20 |
| The last two together | 9.6 | 4 |

We had blamed the claims and then `wal.bounds`. No single rule explained it, so the test at 0.07 cores was an expected failure for a while.

Counting messages by kind, and tracing one pool, found the cause. With slower writes, a broker *receives* a demand within 300 ms, but *commits* its transfer
1 to 6 s later. The echo proved delivery, so each member repeated its demand and its lease request for that whole time. The broker also repeated transfers
that had not yet left its own outbox. `57ca07e` had both faults, but its commits were too fast to show them.

A leader now reports the age of its oldest message that waits for a commit, in envelopes and in responses to probes. A repeat waits until the echo has passed
the last copy by that age, and by the sender's own. An age under 25 ms counts as 0, so the unsaturated run is unchanged.

| At 0.07 cores; 3.58 unsaturated | Messages, seeds 1 to 3 | Demands; lease requests; transfers, seed 1 | p99, s |
| --- | --- | --- | --- |
| Before | 15.0, 18.9, 18.2 | 4.0; 4.6; 1.8 | 14.0, 14.7, 15.9 |
| Repeats wait for the peer's commit | 8.4, 8.7, 8.3 | 1.3; 1.8; 1.8 | 6.5, 8.3, 8.4 |
| And for the sender's own | 5.6, 5.9, 6.3 | 0.95; 1.6; 0.89 | 5.8, 6.2, 7.9 |

The test runs at 0.07 cores again, with its original limit. What remains is one request for an estimate per waiting request, and existence queries while a
broker is suspected.

**That margin was too small.** Once brokers stopped [dropping lease requests](placement.md), their responses added 0.6 messages. After unrelated changes had shifted the schedules, seeds 1 to 6
cost 10.2, 6.8, 7.5, 8.5, 6.6 and 6.6, against a limit of 7.9. Most of the difference is pool notices inside a site, from 0.4 to 2.9 per response.

## Queries that a queued response makes needless

The polls were the visible part, but not the main one. Three kinds of message asked a slow broker's site for something that the transfer in its queue would make irrelevant.

| Change, each by itself; 3.55 unsaturated | Messages, seeds 1, 2 and 4 | p90, s |
| --- | --- | --- |
| None | 10.2, 6.8, 8.5 | 7.2, 6.3, 7.3 |
| A fallback broker does not poll for a request that its own units cover | 7.1, 6.6, 6.7 | 6.9, 4.4, 4.9 |
| Only the acting broker, or a member that it has told, asks whether a pool exists. Suspicion of the broker no longer suffices | 5.2, 6.0, 5.9 | 3.5, 6.3, 6.0 |
| A member asks for an estimate only once the response to its first request cannot be in a queue | 4.7, 4.8, 4.7 | 3.2, 3.4, 3.5 |
| **All three** | 3.7, 3.8, 3.7 | 2.9, 2.9, 2.9 |

The p99 fell from 8.0–9.2 s to 3.8–3.9 s. The price is that a request for a missing pool, whose broker has no quorum, gets its `404` after the fallback broker is chosen: about 1 s instead of 0.5 s.
