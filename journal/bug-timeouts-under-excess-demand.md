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

## Still open

Above 330 ms, about one request in 1,200 still times out in this load; the timeout of 3 s is then six to nine round trips. The remaining cause was not traced.
`TestKnownBugExcessDemandOnSlowLinksIsDecided` shows it.
