# Pool calls failed for good once a site's first three nodes were dead

**Found by** a model that tested the proxy on running nodes.

**Symptom.** Grants succeeded in a site of six, but pool calls got `503`, and the client could not refresh its layout.

**Cause.** HTTP calls cycled through the endpoints and a fixed list of three nodes. The forwarders of stream calls were a fixed three as well.

**Fix.** The three nodes of each endpoint's site are drawn anew in each cycle, the first among those with an open stream. A stream call's later attempts go further
along the ring. A cycle over *all* nodes was rejected: one `503` per local node would lead a call through 40 timeouts in a site that is cut off.
The periodic return to the first endpoint falls back to another node of its site.

**Cost.** None while the first endpoint serves.

**Test.** `TestPoolCallReachesAnyNodeOfTheSite` in `client`.
