# Upgraded nodes accepted the settlement of an older command

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** `cluster settle --assume-sold` of `121a5fa5` succeeded against upgraded nodes, and later refunds went on sale again.

**Cause.** Half of the settlement's rules are in the command, and only the new command compared the releases.

**Fix.** A frozen shard refuses the older import step, and a seal without the import's version.

**Test.** `TestFrozenShardRefusesTheSettlementOfAnEarlierCommand`.
