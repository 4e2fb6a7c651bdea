# An emptied witness was ready before it had its records

**Found by** a model that tested the runbook.

**Symptom.** The runbook permits emptying the next directory once a node is ready. After two witnesses were emptied in that way, a power loss of their shard's site needed a vouch. Nothing was lost.

**Cause.** Readiness covered only a node's replicas. The next report to a witness comes up to a second later.

**Fix.** A starting node is not ready until it has synced a current record of each shard that it witnesses.

**Cost.** Up to a second more until an emptied node is ready. The wait ends after 5 s, because a cut-off site must become ready and cannot get those records. The runbook says so.

**Tests.** `TestPowerLossAsSoonAsWipedWitnessesAreReady` fails in 7 of its 10 cases without the fix. `TestWipedWitnessOfAnUnreachableSiteBecomesReady` checks the bound.
