# Behind balancers, new ids named a site that had long been down

**Found by** a model that read the client. Another reproduced it on real processes.

**Symptom.** With one balancer per site, 5 s after the first site's nodes were killed, 20 of 20 new ids still named it, behind HAProxy in both modes and behind nginx.
Their orders got `503` until the site returned. The ids moved only after an order had failed at each of its three shards.

**Cause.** A shard counted as unreachable if the stream to its leader had failed. Behind a balancer a failed stream belongs to no leader, and a shard without a stream counted as reachable.

**Fix.** Such a shard is unreachable while every stream that last ended in its site is closed after a failure. The same case now has 0 of 20, and the ids return with the site.
The first version passed its test and failed on real processes: the test also called `NewID`, which opens every stream, and `NewIDForPool` left one undialled. The check now dials them.

**Cost.** Up to one more idle stream. If all of a site's streams end at one node and that dies, new ids use the next site until one has reconnected.
A site that is only silent is still noticed by a call's timeout.

**Test.** `TestIDsLeaveSiteWhoseBalancerHasNoNode` fails without the fix, and with its first version.

**A bug that the fix caused.** A model that reviewed it paused the second site, and later stopped the first one's balancer for 2 s. Every order of those 2 s got an id of the silent site, and failed.
Behind balancers, new ids now use a later site only if it has decided a call in the last 2 s. The client reads there about once a second while the first site is in doubt, so the move takes a round trip more.
`TestIDsDoNotMoveToASilentSiteBehindABalancer` shows it.
