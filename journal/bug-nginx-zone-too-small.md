# The shipped nginx did not start with 33 nodes or more

**Found by** a model that tested the clients.

**Cause.** The upstream zones had 64 KiB, and the [backup lines](bug-nginx-marks-nodes-down.md) had doubled their entries.

**Fix and cost.** Each zone has 2 MiB.

**Test.** `TestNginxStartsWithALargeSite`, with 201 nodes.
