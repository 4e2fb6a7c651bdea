# A recovery fills disks that are over half full

**Found by** a model that tested the operator's tools. With 400 MiB disks at 63 to 67%, `cluster recover` retired the shards, left 3 MiB free, and timed out after 2 minutes. After the disks were grown, a repeat finished, and nothing was lost.
On `121a5fa5` the nodes exit instead.

**Cause.** A new incarnation writes the whole inherited log beside the retired one, which is its source. The plan checks hosts, but not space.

**Still open; no fix was built.** A check before the retirement needs each node's free bytes in its report, and an estimate of what its shards and the other sites' copies will write. A false refusal would block a recovery, and a forced one must never be refused,
because it may have to stop an oversell. Deleting the retired log first would destroy the only source. The runbook and the capacity formula now state the requirement.

**Test.** `TestKnownBugRecoveryRetiresShardsWithoutSpaceForTheirRecords`. Its recovery succeeds after only 300 grants.
