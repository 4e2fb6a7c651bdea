# A settlement expired holds by one wall clock

**Found by** a model that listed the documents' promises. Its fixer found the second half.

**Symptom.** If the recovered leader's wall clock was ahead, a hold expired before its TTL. If it was behind, an expired and resold hold returned: the settlement was refused for a deficit, and `--assume-sold` took it for a live one.

**Cause.** No monotonic clock spans the loss of a site, so the import compared `expires_at` with the leader's wall clock alone.

**Fix.** The command reads every shard's wall clock beside its own. A hold lasts until the earliest of them reaches its expiry, but at most as long as from its grant.
One that is overdue only on the command's clock or a recovered leader's expires to cover a deficit, and under `--assume-sold`.

**Cost.** One clock that is behind can give each imported hold its TTL again.

**Still open.** Every clock of the cluster and of the command is ahead of the one that set `expires_at`. That gives the same inputs as a longer outage, after which the hold [must expire](settlement.md#overdue-holds).

**Test.** `TestSettlementKeepsAHoldForItsTTLOnAnyWallClocks`, `TestSettlementExpiresAResoldHoldOnAWallClockThatIsBehind`; for the open part, `TestKnownBugSettlementExpiresAHoldIfEveryWallClockIsAhead`.
