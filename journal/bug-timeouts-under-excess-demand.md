# Requests timed out under excess demand on slow links

**Found by** a model that tested [the fix of starvation](bug-large-request-starvation.md).

**Symptom.** With ten raises a second, orders for ten times as much, and their releases, requests got `503 timeout` instead of a grant or `sold_out`.

A refusal needs a moment without an invalidation and without units in flight. Waiting requests ask for a pause in invalidations, but four things defeated it.

| Cause | Fix |
| --- | --- |
| A postponed decrement took the slack that a running invalidation had gained, so that one never ended | That slack is reserved for the invalidating decrements |
| Postponed decrements reached their deadlines one by one, which made the same stream, only later | They start together |
| A shard sent its units to an older request elsewhere although they covered one of its own | It grants those first |
| After a delivery, a demand with priority was repeated only once it had doubled | It is repeated if the peer knows of too few units |

The second and third had been tried without the first, and were dropped because the longest wait hardly moved.

Simulator, 100 seeds of `countTimeoutsUnderExcessDemand`, each with about 1,750 requests. The first three changes were not measured separately.

| Round trips | Before | First three | All four |
| --- | --- | --- | --- |
| 150 to 330 ms | 238 timeouts in 2 seeds | 0 | 0 |
| 330 to 500 ms | 8,025 in 47 seeds | 250 in 14 | 147 in 15 |

**Cost.** A smaller request with priority can overtake a larger one of its shard while that shard yields its units.

**Test.** `TestPauseEndsInvalidationsOnSlowLinks` failed before.

## Above 330 ms

About one request in 1,200 still timed out. A model that reproduced it traced the cause: after each batch of raises and releases, the remaining units pass from site to site behind claims that are half a round trip old,
and the pause of 1.5 s ended before they had settled.

**Fix.** A pause lasts five round trips, from 1.5 s up to 2.5 s. A shard that is about to forward its units first grants each request for one pool that they cover and that has waited 450 ms.

| Simulator, round trips of 500 ms | Timeouts |
| --- | --- |
| Before | 62 in 4 of 12 seeds |
| The second change alone | 23 in 3 of 12 |
| The first alone | 25 in 6 of 92 |
| Both | 1 in 80 |

On real processes, with decreases beside the raises, one of two runs still had 194 timeouts. Each delivery of units raised its broker's count, the postponed releases took that slack, and their units went
in flight in turn. On round trips above 300 ms a pause therefore also postpones the releases that the slack covers. That load then had no timeout in 12 simulated seeds, against 1,596, and none in two real runs.

**Cost.** On round trips above 300 ms, starving buyers postpone a release, an expiry or a raise by up to 2.5 s instead of 1.5 s, and also one that needs no invalidation.

**Test.** `TestExcessDemandOnSlowLinksIsDecided` failed before. It covers 330 to 500 ms, and `TestBacklogOfReleasesKeepsNoUnitsInFlight` the load with decreases. From 500 ms on the pause no longer grows, because the postponed calls would time out themselves.
`TestKnownBugExcessDemandOnVerySlowLinksIsDecided` shows what remains.

A second model reviewed the last fix, and found no bug in it by reading, or under random faults on real processes with round trips of 60 and 350 ms.
