# After a removal and a rolling restart, a healthy shard could not be found

**Found by** a model that tested the operator's procedures.

**Symptom.** `503 home_unreachable` for 6 s with 40 shards in the site, and for 14 s with 80, while `cluster status` was healthy.

**Cause.** A leader announces itself once. A node that starts later presumes the preferred node, which had been removed. Its lookup asked the
site's nodes in turn, and after a rolling restart only the shard's three replicas knew the answer.

**Fix.** When a shard is suspected and a node responds that it has never heard of the leader, the asker also queries one of four likely replicas: the other founders, then their
replacements in the order of placement. These queries have a budget of their own, and a cluster without recent restarts sends none.

**Failed attempts.** The first version sent every second site query to a likely replica. That halved the speed of the ring, and
`TestLastRunningShardOfASiteTransfersItsRights` failed: with one node of twelve running, the site looked cut off. Doing so only after a response still failed
another of its seeds. The ring's pace is part of the failure detector, so the new queries are additional. Sending them as soon as a response
was overdue added some at every start, and `TestSlownessCreatesNoPackets` went from 1.24 to 1.27, with a limit of 1.25. They now wait for the suspicion.

**Cost.** At most 10 packets a second per node, during a lookup. A shard whose replicas are all beyond those four
candidates still depends on the ring.

**Test.** `TestLeaderLookupDoesNotGrowWithTheSite`, with one and with all three founders removed. Both got `home_unreachable` before.
