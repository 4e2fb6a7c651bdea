# A bootstrap advised to delete its record

**Found by** a model that read the manual against a running cluster.

**Symptom.** The bootstrap of added shards timed out beside a stopped site. Its error advised to mount the data directories, or to delete `bootstrapped`. A node gave the same advice for any initial shard that did not respond.

**Cause.** Both took every shard that does not serve for an empty one.

**Fix.** No message advises the deletion. The command refers to `cluster status`, which diagnoses each shard. Only an empty replica advises to mount its directory.

**Test.** `TestBootstrapBesideAStoppedShardAdvisesNoDeletion`.

**Review.** A model restored the command's former text, and then the node's. The test failed with each.
