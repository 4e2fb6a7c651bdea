# The simulator rejected a documented stall

**Found by** seed 4468 at commit `d57cd02`, the one failure of 5,000.

**Symptom.** After a power loss, a shard of a single site waited for a vouch. Its only undrained witness had been wiped while drained, and undrained 0.4 s before the shard lost its leader.

**Cause.** The oracle counted that node as having had the opportunity to record the shard. In a site of over eight nodes, a drained one may get no report.

**Fix.** The oracle omits a drained node that eight others of the shard's site precede. The product is unchanged: a record from before a drain confirms nothing.

**Test.** `TestDrainedNodeOfALargeSiteDoesNotCountAsInformed` failed before. It also requires the stall.
