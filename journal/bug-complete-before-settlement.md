# Figures were complete before a settlement

**Found by** the promise check, on a destroyed site. A model that checked records of disasters found the audit's variant.

**Symptom.** A complete status counted units whose release had been acknowledged and lost. After those were resold, an audit was balanced with `allocated` 18 of 10 and `quarantined` -8.

**Cause.** Only quarantined units made a status incomplete, and a frozen shard without free units quarantines none. The audit did not count a negative quarantine as a negative term.

**Fix.** No status or list is complete while a shard is frozen. An audit with quarantined units stays complete, as documented, since they show that it is provisional. Any other that covers a frozen shard is incomplete. The flag is an appended field, which an older node only drops.

**Cost.** All pools' statuses are incomplete until the settlement. `TestFrozenShardMakesAbsenceUnknown` expected an untouched pool to be complete, and now expects the opposite.

**Test.** `TestFiguresBeforeASettlementAreIncomplete`.
