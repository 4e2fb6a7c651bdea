# A deletion got `pool_in_use` for a cancelled grant

**Found by** the promise check's `site-lost-after-cut`. The off-site copy had a grant but not its cancel, and a deletion followed between the recovery and the settlement.

**Cause.** A node refuses a deletion early if its audit shows allocated units, and the origin saves that refusal. The audit included a frozen shard, whose count can lack any return.

**Fix.** Such an audit gives `503 recovering`. The origin's own refusal needs a bound, which omits inherited grants, and was right already.

**Cost.** A pool that really is in use gets that `503` too, until the settlement.

**Test.** `TestAuditWithAFrozenShardDefersADeletion`. The checker is unchanged.
