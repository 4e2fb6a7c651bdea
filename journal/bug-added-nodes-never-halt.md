# A site of added nodes did not halt on empty directories

**Found by** a model that tested the operator's procedures.

**How it showed.** After all founding nodes had been replaced, the site rebooted on unmounted directories. No alert fired, and the status advised starting nodes that were running.

**Cause.** An empty directory creates only founding members, and any other is created by a peer's message. No replica existed to ask the witnesses.

**Fix.** A node that starts without replicas asks each shard's witnesses, and creates the voter that their membership names. That halts like a founding one.

**Cost.** One query per shard and witness at each start of an unused spare.

**Test.** `TestAddedNodesOnEmptyDirectoriesReportAHalt`.

**The same mistake on a founding node.** One that had become a voter of a further shard, and was wiped while that shard was stopped, created only its founding replicas. It asked nobody, and
reported ready. Every node without a log now asks, and is not ready until the witnesses have responded, or for 1.5 s (`TestWipedAddedVoterOfAStoppedShardIsNotReady`).
