# A recovery asked for no consent after the holder's recorders had got new disks

**Found by** a model that tested disasters. Two nodes got empty disks, one at a time. A site was then destroyed while the holder was down, and the recovery took an older backup.

**Cause.** A holder had its session recorded once. A recovery that found no record assumed that there had never been a copy.

**Fix.** The holder repeats the request at each probe, and every 10 s during updates. A recorder that has the record acknowledges it without a write. The status reports a missing record.
A recovery that finds no record needs `--accept-loss`, unless it covers every other site too, as a restore of the whole cluster does.

**Cost.** Four local messages per repeat. A recovery needs consent if a shard never had a copy, or if the holder's site was lost too and a third site survives.

**Tests.** `TestHolderIsRecordedAgainAfterItsRecordersGetNewDisks` and `TestRecoveryNeedsConsentWithoutAnyHolderRecord`.
