# A fallback broker's estimate omitted its site

**Found by** a model that reviewed [the fix of starvation](bug-large-request-starvation.md).

**Symptom.** While a pool's broker had no quorum, an order got `503 rights_unreachable` although running shards had the units. Amid excessive orders,
small ones took a median of 0.6 to 0.8 s.

**Cause.** A primary broker's links show what its members hold. A fallback broker has no such links, and reported only its own units. Only a round of
priority could show whether an order was too large, and each round blocked the other orders.

**What failed.** Two rules limited the rounds: remembering for 2 s what the last one had gathered, and none in the fallback broker's own site. The first
figure went stale after a release, and the second rule starved large orders there. Both are removed.

**Fix.** While requests wait, a fallback broker polls its site every 250 ms, and its estimate is complete only with a recent report of each reachable
shard. A report excludes the transfers with that broker, so later ones do not outdate it. An oversized order that the estimate cannot cover recalls no units.

**Cost.** Eight messages a second per member while requests wait beside a fallback broker. Pools share the packets. `PoolNotice` has one more field.

**Tests.** Failing seeds in the simulator. The right column includes [the next fix](bug-timeouts-under-excess-demand.md); without its repeated demand, the second
test had a false `rights_unreachable` in 1 of 100 seeds.

| Test | Before | After |
| --- | --- | --- |
| `TestLargeRequestInFallbackSiteIsGranted` | 2 of 100 | 0 of 400 |
| `TestExcessiveRequestsInFallbackSiteHideNoUnits`, which now also bounds the median wait | 94 of 100 | 0 of 400 |
