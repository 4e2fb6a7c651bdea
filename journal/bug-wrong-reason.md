# A 503 named the wrong reason

**Found by** a model that listed the documented limits.

**`timeout` for `rights_unreachable`.** While releases trickled in during a cut, the estimate alternated between too few units and enough, so no shortage lasted
400 ms. A request that has seen a shortage, and reaches its timeout while shards are unreachable, now gets `rights_unreachable`. `TestShortageDuringCutIsNoTimeout` failed before.
A run on real processes later showed requests that saw no shortage, because units kept arriving for older ones. A request with priority now gets that reason too.
`TestExcessDemandDuringCutIsNoTimeout` failed on 20 of 30 seeds before.

**`home_unreachable` for `overloaded`** is unchanged. A node whose event loop responds to nothing for a second cannot be told from a paused one. The reason says
only that the shard does not answer, which is true, and clients repeat both.
A cut must give `home_unreachable`, and the caller's node has the same evidence in both cases, so no rule can be right in both. In the simulator, a site whose event loops stalled
for 0.8 s at a time caused no such response; at 1.5 s, 98% of another site's calls got it. Random stalls with a mean of 250 ms gave 13%.
`TestOverloadIsReportedAsOverloadedAndSalesContinue` checks the promise, and `TestKnownBugStarvedSiteIsReportedAsUnreachable` is an expected failure.
