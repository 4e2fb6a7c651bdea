# Waiting choices kept shards overloaded

**Found by:** a model that tested overload.

**How it showed:** After a burst of 2 s at four times 6,000 `any_of` holds a second, 13% of the requests were decided for as long as the normal load lasted.

**Cause:** Each advance of a pool visits its waiters, and each tick reviews every waiting choice. Admission ignores waiting calls, and a leader allowed 65,536. The reviews took the event loop, no proof completed, and so every call waited for its whole timeout.

**Fix:** A leader bounds the waiters of carts, choices and grants under a parent, counted once per pool, at 16,384. While one has waited 750 ms, and for 1 s more, the pools share 2,048 equally. The first attempt had only the fixed limit, and 27% were decided: the queue that a node sustains depends on its CPU. In the simulator, whose CPU is free, the same burst caused no overload.

**Cost:** The excess gets `503 overloaded`. One pool can have about 900 waiting choices of eight rows under a parent at one shard, or 4,096 grants under a parent.

**Test:** `TestStarvingCartLowersTheLimitOfEachPool` checks the limits. The recovery itself was seen only on real processes.

## The limit refused bursts in an idle cluster

That fix gave `503 overloaded` to all but 512 of a burst of carts over 16 pools, although one transfer would have served them all.

**Fix:** A call beyond the limit is queued without waiters, so it adds nothing to an advance. Its units are demanded with those of the waiters, and it restarts when there is room. It is shed once it has waited 750 ms, or at once while an admitted call has.

**Test:** `TestBurstOfCallsOverSeveralPoolsIsQueued` replaces the test that expected the refusals, and `TestCartsBeyondTheLimitHaveNoWaitersAndAreShed` checks the bound.

## Choices among dozens of rows

A model that tested the core found that choices among 32 rows still fell into a lasting overload after a burst: 33 to 54% were decided.

**Failed attempt:** Queueing during congestion too, with a new evaluation every 250 ms, left 6% decided in two runs, with thousands of timeouts.

**Cause:** A profile of six real nodes on four cores showed 40% of their CPU time in the reviews. The limit counts waiters, but a review evaluates every option, also the excluded ones that have no waiter.
The reviews of each tick thus grew with the waiting calls, and prolonged their waits.

**Fix:** A leader reviews about 1,024 options per tick, however many choices wait. An evaluation reads a shared ancestor once, and no bound of an excluded option.

**Wrong guess:** What remained looked like a second stable state: at 6,000 a second, all were decided before a burst and 55% after it. But that load's holds all lasted 2 s, so its pools alternated between selling and being sold out, when refusals are cheap.
A burst spreads the expiries, and then every refusal needs proofs beside invalidations. With TTLs of 1 to 3 s, the fraction is the same before and after a burst.

| Choices among 32 of 40 rows; one run each, on a busy machine | Decided before the burst; from 8 s after it: without the fix | With it |
| --- | --- | --- |
| 4,500 a second, TTL of 2 s | 90%; 56% | 100%; 96% |
| 4,000 a second, TTLs of 1 to 3 s | 71%; 81% | 95%; 92% |
| 6,000 a second, TTLs of 1 to 3 s | Not run | 56%; 50% |

**Failed attempts:** A budget of 4,096 options alone left 89% at 4,500 a second. A congested limit of 8,192 waiters changed nothing at 6,000.

**Cost:** While a shard's waiting choices name over 1,024 options, each notices a better option later: by 25 ms for every further 1,024.

**Test:** `TestReviewsPerTickDoNotGrowWithTheWaitingChoices` fails without the budget.

## Still open

Beyond the CPU's capacity, wide choices are shed for as long as that load lasts, although grants continue at the rate of the expiries. `TestKnownBugWideChoicesAreShedBesideSteadyExpiries` shows that with stalled event loops.

An idle cluster also sheds the queue if a transfer takes over 750 ms. `TestKnownBugBurstOfCartsIsShedOnSlowLinks` shows that.

A second model reviewed the queue by reading, and found no bug. It restored the check that the repeat of a shed call is granted.

## Review of the budget

A second model sent 6,000 choices of 32 rows at the start of a cut, on real processes. None timed out, but their median was 1.4 s instead of 0.6 s, although a named row had local units:
the budget also delayed the review at the end of the documented 250 ms. That one review of each call is now exempt, and the median is 0.5 s. The burst at 4,500 a second still recovers.
`TestManyWaitingChoicesTakeFreeUnitsAtTheEndOfTheirWait` failed before.

A third model repeated the burst once, on real processes. In a cut, the median batch took 0.55 s with the review at the end of the wait, and 2.12 s before these fixes.
