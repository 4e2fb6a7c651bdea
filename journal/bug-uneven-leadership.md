# One node led four of six shards after three added nodes were removed

**Found by** a model that ran the procedures on real processes.

**Cause.** Leadership went around the ring from the preferred node, and the ring of each added node wraps to node 0. It returned only to the preferred node, which was gone.
The ring also began at the shard's index, which is not its leader's if a spare was added first.

**Fix.** Number the shards whose preferred leaders are drained, and the site's undrained nodes with the spares first. Each such shard prefers the node of its own number, and then the next ones.
Leadership returns to the first voter in that order. So a spare that replaces a drained node now also leads its shard.

**Rejected.** Balancing by the nodes' current leaderships needs a message, and leaders that decide at once can all choose the same node.

**Limits.** Two shards can still share a node if their own are not among their voters. A leader that is down, but not drained, has no substitute of this kind.

**Tests.** `TestLeadershipIsEvenAfterAddedNodesAreDrained`, `TestSpareLeadsTheShardOfADrainedNode` and `TestAddedLeaderRanksFirstBehindASpare` fail without the fix.
