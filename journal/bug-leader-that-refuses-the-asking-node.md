# The status called a shard stopped whose leader refused the asking node

**Found by** a model that tested the operator's procedures.

**Symptom.** After `site add`, one running node had missed the new `cluster.toml`. The status at a new node said `the voters have elected no leader` of the shard that it led, although that granted, and named no file.

**Cause.** A node refuses a peer that its configuration lacks, so the leader's report was missing. The diagnosis fell through to its last case, although both followers had a leader.

**Fix.** If a voter does not respond, and every responding replica is a follower without a problem, the shard is `unreachable`, and the action names the file and the links.
It does not count as serving, so a bootstrap and a removal still wait. The same state shows for the moment between a leader's death and the election.

If most of a shard's voters lack the file, the status still says `no quorum` or `no node of the site responds`, and advises to ask one of them, or to repair the network.

**Test.** `TestShardWhoseFollowersHaveAnUnreachableLeaderIsNotStopped`.

**Review.** A model saw the test fail without the fix. On real processes, shards were still `degraded` beside one paused or dead voter, and `stopped` with two dead, or with one dead and one or two wiped. It did not repeat the outdated leader.
