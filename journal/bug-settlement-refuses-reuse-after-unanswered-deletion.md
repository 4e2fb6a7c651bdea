# A settlement refused an id that was reused after an unanswered deletion

A model found it with a fuzzer on real processes, which cut two sites apart and then lost one.

## Symptom

A deletion got `503` during the cut, but had reached the id's home. The id was granted again in another pool. `settle` refused the true file at that grant's line, with "the id was decided with other parameters or another outcome".

## Cause

Only `pool_not_found` and `pool_deleted` proved an unanswered deletion. A second acknowledged decision of an id proves the deletion of all pools of the first, but the command did not infer that.

## Fix

A grant's response now proves the earlier unanswered deletions of the pools of its id's previous grant. Both grants must be in the file, and the second needs its body and a pool without a deletion.
A first version lacked that last condition, so a frozen shard's replay of an erased grant deleted the pool of the id's live order.

Cost: a file with both histories of a rollback can prove a deletion that was sent but had no effect, if they have granted one id in different pools.

## Still open

If the first grant precedes the file, the second one's pools are deleted too, or the deletion's line follows the second grant, the file is still refused. It is accepted once the deletion is listed as a success.

## Test

`TestReusedIDProvesAnUnansweredDeletion`, `TestReplayOfAnErasedGrantProvesNoDeletion` and `TestKnownBugReusedIDOfAnUnlistedGrantProvesNoDeletion`.
