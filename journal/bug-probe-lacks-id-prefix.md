# A client with an id prefix kept making ids at stopped shards

**Found by** a model that tested access control.

**How it showed.** After its first site had lost its quorum, a proxy kept making that site's ids for a token with an id prefix.

**Cause.** The probe of a shard read an id without the prefix. The entry node's `403` counted as the shard's response.

**Fix.** The probe's id has the prefix.

**Test.** `TestShardProbeHasTheIDPrefixOfTheToken`.
