# A settlement gave a call of an unanswered, deleted order to the id's next order

A model that reviewed the settlement found it with a fuzzer on real processes. `121a5fa5` settles both forms rightly.

## Symptom

A grant took effect without a response, and was released or cancelled. Its pool was deleted, and the id was granted in another pool. `settle` succeeded, and the second, acknowledged order lost the units, if:

1. An earlier unanswered grant of that id, in a live pool, had had no effect.
2. Or the release or cancel had no response either.

## Cause

Only an acknowledged call made an unanswered grant count as an earlier use. In the first form that call went to the grant without effect, and in the second there was none. With no sign of an earlier use, the call counted as the last order's.

## Fix

An unanswered grant with a pool that has no deletion is dropped if another decision of its id is acknowledged after its calls, since that would have been a conflict.
An unanswered call is ignored if it follows a decision whose pools are all deleted, and precedes every line of the last grant.

Cost: if the file omits an earlier attempt of the last grant, such a call can have been that order's. It then takes effect only when the application repeats it.

An unanswered call that follows an attempt of the last grant is still applied to it, unless the earlier use is proven. The file is the same as if that attempt had taken effect.

## Test

`TestUnansweredGrantWithoutEffectHidesNoEarlierUse` and `TestUnansweredCallOfAnUnprovenUseSparesTheNextOrder`. The fuzzer's two cases pass on real processes too.
