# A new client's first ids named stopped shards

**Found by** a model that tested the clients on real processes.

**Symptom.** Two of five shards had lacked a quorum for 20 s. Of 16 sales, 6 or 7 failed with `grant create`, and 10 with a new proxy's first id. A quiet proxy's first ids also named a paused site.

**Cause.** A client counts a shard as reachable until one of its own calls fails.

**Fix.** Commands ask a node for their ids. A new client also avoids the shards that its first layout shows without a leader, until a probe succeeds.
In one rerun, no sale failed with the command, and 2 with a new proxy.

**Second fix.** Later layouts were ignored, so an idle client learnt nothing. They now count for a shard without a result in the last second, and a shard that has returned is probed.
`TestIdleClientAvoidsShardsThatLoseTheirLeaderUntilTheyReturn` failed before. It was not run on real processes.

**Limit.** A client reads the layout every 5 to 10 s, and a node that has neither a replica of a shard nor a call for it does not know that it has stopped. `NewID` does not block, so only
constant probes of every shard by every client could close that gap. That was not tried. `TestKnownBugFirstIDNamesAShardThatStoppedUnnoticed` shows it.

**Tests.** `TestCommandTakesItsIDFromANode` and `TestFirstIDsAvoidShardsWithoutALeader` fail without the fix.
