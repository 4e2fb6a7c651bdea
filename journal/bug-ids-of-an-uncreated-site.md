# A node of an uncreated site made ids of its shards

**Found by** a model that tested the operator's procedures.

**Symptom.** Between `site add` and the bootstrap, `POST /v1/ids` at a new node returned ids of that site. Their grants got `503`, or `400` at a node without the new file.

**Cause.** The handler always named a shard of the node's own site.

**Fix.** It responds with `503` until the node knows that its site has served, by the check that `site_weights` already had.

**Cost.** A restarted node of an added site makes no ids until it leads a shard or hears of one that serves.

**Test.** `TestNodeOfAnAddedSiteMakesNoIDsUntilItServes`.
