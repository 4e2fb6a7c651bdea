# A settlement refuses an id that was reused after an unanswered deletion

A model found it with a fuzzer on real processes, which cut two sites apart and then lost one.

## Symptom

A deletion got `503` during the cut, but had reached the id's home. The id was granted again in another pool. `settle` refuses the true file at that grant's line, with "the id was decided with other parameters or another outcome".

## Cause

Only `pool_not_found` and `pool_deleted` prove an unanswered deletion. A second acknowledged decision of an id proves the deletion of all pools of the first, but the command does not infer that.

## Still open

No fix has been attempted. The refusal changes nothing, and the file is accepted once the deletion is listed as a success.

## Test

`TestKnownBugReusedIDProvesNoUnansweredDeletion`.
