# The simulator's totals did not balance just after some settlements

**Found by** a model that ran `TestSiteThatWasCutOffIsRecoveredAndSettled` on other seeds. The test's own seed passed.

**Symptom.** In about 20 of 100 seeds, also on `121a5fa5`, the check of each commit reported totals such as `Limit:90 Allocated:79 Held:6 Free:11 InFlight:6`, where 73 units were allocated.

**Cause.** The simulator, not the product. The excess always equalled `InFlight`. While a loss is unsettled, the simulator estimates `Allocated` as the limit less the free units.
It made that estimate at the start of every settlement, also of the test's repeat, when the exact totals applied again. The surplus that was then in flight stayed in `Allocated`. No shard's counters were wrong.

**Fix.** The estimate is made only while a loss is unsettled. The check is unchanged, and passes in seeds 0 to 199.

**Test.** `TestRepeatedSettlementKeepsTheTotalsBalanced`.

## A second error of that bookkeeping

A seed of `TestLossSeeds` reported a false `sold_out` while the shards' rows had every unit allocated. An unanswered deletion of the pool had been lost with its site. The simulator remembered
that tombstone, and stopped updating the totals of a pool that still sold. It now does so only if a current shard has a tombstone, so such a pool's commits are checked too.

A second model reviewed both changes by reading them. Each checks the totals in every state in which they were checked before.
