# No node was ready while shards sold, and the spare of a dead site was ready

**Found by** models that tested operations and the load balancers.

**Symptom.** After three of six nodes had died one at a time, or two of four at once, every survivor failed `/readyz`, and HAProxy refused all sales. A spare that was checked every 15 s
stayed ready after its site had died, and a healthy one was unready at its first check.

**Cause.** Any problem of any replica failed readiness, also one that every survivor has: a shard without a quorum, or a promotion that waits for dead witnesses. A spare probed only when it was
checked, and returned the previous evidence.

**Fix.** A node is ready if one of its replicas serves, and none of its voters is stalled or catching up. An intact voter of a stopped shard does not count, nor does a replica that is being added. At a
start, a shard counts as stopped after 10 s of ignored probes. The node evaluates this every second, so the evidence is current.

**A first version lost data.** It ignored every voter of a stopped shard. A model that reviewed it replaced disks one by one while a third node was down: the wiped node became ready,
and the next step destroyed the last copy. A voter whose disk is unproven now always fails readiness. Readiness has two users, a balancer and a rolling procedure, and the second must win.
The same review found a wiped voter on an added node ready for a moment, while it took the founding nodes for the voters. A node without voters is now unready while any replica is unproven.

Latching readiness after the first success was rejected on paper, because a wiped node can succeed before its replicas are known.

**Cost.** A node that is cut off from only some of its shards stays ready. After a reboot or on wrong directories, voters that wait still make their nodes unready, though other shards may sell. The
runbook had claimed otherwise for the nodes of a halted shard, and is corrected. A spare sends one query a second.

**Tests.** `TestSurvivorsAreReadyWhileOneOfTheirShardsServes`, `TestNodesStayReadyWhileTheyReplaceDeadVoters`, `TestWipedVoterOfAStoppedShardIsNotReady`, `TestWipedVoterOnAnAddedNodeIsNotReadyEarly`,
`TestNodeProbesItsShardWithoutBeingChecked`.
