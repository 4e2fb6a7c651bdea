# The record log lacked superseded sale calls

**Found by** a model that reviewed the [order of sale calls in a settlement](bug-repeated-sale-call-before-settlement.md), on real processes.

**Symptom.** After a second loss of every site, `settle` refused 6 lines of a complete file as ambiguous. The model that fixed it found a wrong answer with the same cause in the simulator.
A lost close was repeated before the first settlement, which put it below the lost open again. The second recovery inherited only the repeat's stamp, and closed the pool.

**Cause.** A sale record had only the calls in force. A call that reached a shard already superseded, or whose stamp a merge lowered, was in no record. A settlement restores calls in just that way.

**Fix.** A shard saves every stamp that its sale gains, in records of the existing kind, and then the calls in force. Inheritance has always merged all of them, so the previous release reads them too.
A record is limited to 64 KiB, so the superseded calls are split by size.

**Cost.** A shard that starts its part of a pool saves the pool's earlier calls once, at about 35 bytes each without windows. Stamps that a shard gained under `121a5fa5` stay unsaved.

**Test.** `TestSecondTotalLossInheritsACallThatTheFirstSettlementSuperseded`, `TestSuccessorInheritsEverySaleCallWithItsLowestStamp`. The first case, with 618 lines on 60 pools, now has no refused line and no wrong pool.

**Review.** On real processes, another model cut off an upgraded site beside one on `121a5fa5`, so that it learned of 63 calls per pool at once, with 16 windows each. The feeds had no surplus event, and were the same after a rollback.
Compaction freed deleted pools. Both builds restored the cluster from their own backup, and no repeat of a superseded call opened a pool.
