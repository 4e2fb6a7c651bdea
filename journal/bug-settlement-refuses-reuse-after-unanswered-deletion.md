# A settlement refuses an id that was reused after an unanswered deletion

A model found it with a fuzzer on real processes, which cut two sites apart and then lost one.

## Symptom

A deletion got `503` during the cut, but had reached the id's home. The id was granted again in another pool. `settle` refuses the true file at that grant's line, with "the id was decided with other parameters or another outcome".

## Cause

Only `pool_not_found` and `pool_deleted` prove an unanswered deletion. A second acknowledged decision of an id proves the deletion of all pools of the first, but the command does not infer that.

## Still open

The refusal changes nothing, and the file is accepted once the deletion is listed as a success.

## A reverted fix

For a short time, a grant's response proved the earlier unanswered deletions of the pools of its id's previous grant.

A model reviewed that on real processes. It granted an id in one pool, sent a deletion that got `pool_in_use`, and discarded that response. The site then resumed on snapshots, and granted the id in another pool.
The true file of both histories has the same lines as that of a reuse, so `settle` deleted the live pool, and an unrelated paid order with it. The lines cannot tell the two apart, and a refusal loses nothing.

## Test

`TestKnownBugReusedIDProvesNoUnansweredDeletion`. `TestIDOfTwoHistoriesProvesNoDeletion` fails with the reverted fix.

## Review

Another model compared the revert with the code before the rule, and saw that test fail with the rule. On real processes, the file of both histories is refused again.
