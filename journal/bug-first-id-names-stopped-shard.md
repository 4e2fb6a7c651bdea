# A new client's first ids named stopped shards

**Found by** a model that tested the clients on real processes.

**Symptom.** Two of five shards had lacked a quorum for 20 s. Of 16 sales, 6 or 7 failed with `grant create`, and 10 with a new proxy's first id. A quiet proxy's first ids also named a paused site.

**Cause.** A client counts a shard as reachable until one of its own calls fails.

**Fix.** Commands ask a node for their ids. A new client also avoids the shards that its first layout shows without a leader, until a probe succeeds.
In one rerun, no sale failed with the command, and 2 with a new proxy.

**Limit.** A node that has neither a replica of a shard nor a call for it does not know that it has stopped, and an idle client learns nothing. `NewID` does not block, so only
constant probes of every shard by every client could close that gap. That was not tried. `TestKnownBugFirstIDNamesAShardThatStoppedUnnoticed` shows it.

**Tests.** `TestCommandTakesItsIDFromANode` and `TestFirstIDsAvoidShardsWithoutALeader` fail without the fix.
