# An imported release stopped the shard's leader

**Found by** a model that fuzzed the recovery steps in the simulator. A release with a `quantity`, whose response had `released: 0`, panicked in the import of a hold.

**Cause.** Such a response makes the import expire the hold. It then returned the release's units as well.

**Fix.** A release returns units only while some remain.

**Tests.** `TestMutatedRecoveryStepsStopNoNode`.
