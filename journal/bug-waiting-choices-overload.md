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

## Still open

A model that tested the core found that choices among 32 rows, at 2,500 a second on four cores, still fall into a lasting overload: 33 to 43% were decided, and 54% in one run with the queue.

**Failed attempt:** Queueing during congestion too, with a new evaluation every 250 ms, left 6% decided in two runs, with thousands of timeouts. The likely cause is the CPU time of each evaluation, which was not profiled.

An idle cluster also sheds the queue if a transfer takes over 750 ms. `TestKnownBugBurstOfCartsIsShedOnSlowLinks` shows that. The lasting overload needs real CPU costs, and has no test.

A second model reviewed the queue by reading, and found no bug. It restored the check that the repeat of a shed call is granted.
