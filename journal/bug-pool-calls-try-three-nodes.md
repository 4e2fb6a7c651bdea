# Pool calls failed for good once a site's first three nodes were dead

**Found by** a model that tested the proxy on running nodes.

**Symptom.** Grants succeeded in a site of six, but pool calls got `503`, and the client could not refresh its layout.

**Cause.** HTTP calls cycled through the endpoints and a fixed list of three nodes. The forwarders of stream calls were a fixed three as well.

**Fix.** The three nodes of each endpoint's site are drawn anew in each cycle, the first among those with an open stream. A stream call's later attempts go further
along the ring. A cycle over *all* nodes was rejected: one `503` per local node would lead a call through 40 timeouts in a site that is cut off.
The periodic return to the first endpoint falls back to another node of its site.

A model that tested the proxy found two more cases of a needlessly bad route. Pool calls never left a node that responded `overloaded`, even one that was only at its connection limit; they now leave after any `503`.
With one balancer per site, a quarter of the local sales went through the other site's; a forwarder of the own site is now preferred.

**Cost.** None while the first endpoint serves.

**Tests.** `TestPoolCallReachesAnyNodeOfTheSite`, `TestPoolCallLeavesAnOverloadedNode` and `TestForwarderIsABalancerOfTheOwnSiteWhileThatIsUsable` in `client`.
