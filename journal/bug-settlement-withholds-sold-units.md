# After an assumed sale, a later settlement refused a complete file

**Found by** a model that tested the operator's tools, as a negative surplus in a random run. A second model diagnosed it, and showed three causes on real processes.

**Cause.** An import repeats the rule of an earlier `--assume-sold`, and grants the units of some refunds and raises to the operator. If the lost commits had sold those units instead, the pool has a deficit.

1. A leader of `121a5fa5` had handled the refund, after a rollback.
2. The raise's home was recovered twice. The import dated the claim for the last retired incarnation, which the id did not name.
3. The pool's creation was lost too, and its import did not mark it as younger than the assumed sale. The last two came with the rule for raises.

The runbook's remedy, a raise with a new id, went to the operator too. The operator's new ids were in no export, so the site stayed frozen unless real orders were refunded.

**Fix.** A lost claim is dated for the incarnation that its id names, and an imported creation marks its pool. The error of a deficit names the operator's ids, and a listed release of those covers it.
A first fix of the third cause looked for the pool's creation at the shard, and failed in the next random run: in a dry run, a first raise writes that record. The command now dates such raises.

The first cause is gone since `--assume-sold` [finalizes the upgrade](bug-assumed-sale-of-returned-units.md#a-rollback).

**Still open.** The second cause still needs that line for an id that names no incarnation. The incarnation in between may have been activated, and have given the units to the operator.
A shard that has been frozen since before it would show that it was not; using that was not tried. Releasing the units automatically was rejected:
a deficit can also mean that the file lacks a release, whose repeat would then sell units that a lost order may have.

**Test.** `TestLostRaiseStaysOnSaleAfterTwoRecoveries`, `TestLostRaiseOfALostPoolStaysOnSaleAfterAnAssumedSale`, `TestDeficitNamesTheOperatorsGrantThatCanCoverIt`; for the open part, `TestKnownBugSettlementRefusesASoldRaiseWhoseHomeWasRecoveredTwice`.
