# `node remove` retired the node with the only complete off-site copy

**Found by** a model that tested the operator's procedures. It drained and removed the three nodes of a site, destroyed the other site while the new
holder was still catching up, and lost a remotely durable grant in a recovery that asked for no consent.

**Cause.** The command looked only at voters. The records of the last holder were on the removed nodes too.

**Fix.** Each node reports its copies and records to the status. A shard's `copy.problem` is set unless undrained nodes have the copy of the highest
recorded session and its record. `node remove` waits until no shard of another site has that problem. Waiting for `lag_bytes` of 0 would not do: it is the
leader's cached figure, and a busy shard never reaches it.

**Cost.** A removal lasts until the copies have moved. `NodeReport` and `CopyStatus` have more fields, which an earlier build ignores. While the holder's site has
such a build, the status falls back on the leader's view.

**Tests.** `TestRemovalWaitsForOffSiteCopiesOfOtherSites` and `TestSiteLossAfterEachHealthyStepKeepsRemotelyDurableWrite`.
