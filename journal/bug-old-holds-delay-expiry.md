# Holds from before format 6 delayed expiry after each failover

**Found by** a model that tested upgrades.

**Symptom.** With a million such holds open, each failover delayed all of the shard's expiries by 4 s.

**Cause.** An old hold's row is ranked by its Unix time, before every shard time. A leader read its record, and postponed it only in memory, so each successor read them all again.

**Fix.** The first leader saves the deadline, as an extension does. That is ordinary format 6, and needs no gate. With the same million holds, expiry was then 0.05 s late after a failover.

**Cost.** One more record for each old hold. The first pass after the upgrade still precedes other expiries.

**Test.** `TestHoldsOfEarlierFormatsAreRankedByShardTimeAfterTheUpgrade`.
