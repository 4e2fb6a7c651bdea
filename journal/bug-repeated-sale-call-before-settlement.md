# The repeat of a lost open or close undoes a later call

**Found by** a model that removed the promise check's exemption for opens, closes and schedules after the loss of a whole cluster.

**Symptom.** In both runs of `cluster-restored`, a close was acknowledged after the backup. After `recover` and before the end of `settle`, an open succeeded, and then the repeat
of that close executed again. The pool stayed closed, although the settlement's file listed the close. In the simulator, the repeat of a lost open likewise reopens a closed pool.

**Cause.** A recovered shard takes sale calls at once, and cannot tell the repeat from a new call. `addLostSaleCalls` then finds the id known, and leaves its new stamp.

**Open.** No fix was tried. Refusing sale calls until the settlement would leave no way to close a pool that sells. The settlement could instead lower the stamp of such an id,
which needs a new rule for merging the shards' lists of calls.

**Test.** `TestKnownBugRepeatOfALostOpenUndoesALaterClose`. The promise check exempts it in `isRepeatedBeforeSettlement`.
