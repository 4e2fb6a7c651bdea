# A new pool was listed as complete with a limit of 0

**Found by** a model that checked recorded reads, with no fault.

**Cause.** Only the origin's counters hold the limit. If the origin was read before the creation, and another shard after its first transfer, the sum had a row without them.

**Fix.** A complete sum omits a pool that its origin did not report, both within a site and across sites. The pool is then under 1 s old, so it may be missing. The status of
one pool and the dashboard mark such a reading as incomplete. A flag in the counters would have needed a change of the peer protocol.

**Cost.** One hash per row of a scan.

**Test.** `TestNewPoolIsNeverCompleteWithoutItsLimit` creates the pool at seeded times during a scan.
In one run each of the independent promise check with racing creations, `35de010` had 30 such rows and this build none.
