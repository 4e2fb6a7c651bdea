# A node of an uncreated site made ids of its shards

**Found by** a model that tested the operator's procedures.

**Symptom.** Between `site add` and the bootstrap, `POST /v1/ids` at a new node returned ids of that site. Their grants got `503`, or `400` at a node without the new file.

**Cause.** The handler always named a shard of the node's own site.

**Fix.** It responds with `503` until the node knows that its site has served, by the check that `site_weights` already had.

**Cost.** A restarted node of an added site makes no ids until it leads a shard or hears of one that serves.

**Test.** `TestNodeOfAnAddedSiteMakesNoIDsUntilItServes`.

**Review.** On real processes, a model got ids at an added site's voters and spare during a cut, within 0.4 s of each one's restart or upgrade in that cut, and between a recovery and its settlement. Their grants succeeded, and no ready node refused ids.
A proxy passed on the `503` of an uncreated site, and made ids afterwards. If the whole site restarts in a cut, its shards wait for the heal, and now so do its ids.
That error advised only a bootstrap, so it now also names the status.
