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
That fixes the first form: `TestUnansweredGrantWithoutEffectHidesNoEarlierUse`. A second model compared it with the previous build on real processes, with 7,700 random orders, also with parent pools and two sites. It made no order wrong.

## The second form

A rule ignored each unanswered call that followed a decision whose pools were all deleted, and preceded every line of the last grant. It was reverted.
With one line per write, the last grant's line can be that of its retry, so the rule also dropped that order's calls, even after the deletion's success.
Of 300 random orders of that form on real processes, it gave 107 a wrong state, and refused 27, that the previous build settled rightly: `TestUnansweredReleaseAfterADeletionGoesToTheNextOrder`.
None of them lost units. The same rule for only the calls before the deletion's line is in force: `TestUnansweredCallOfAnUnprovenUseSparesTheNextOrder`. It changed none of the 300.

Cost: if the file omits an attempt of the last grant from before that deletion, such a call can have been that order's. A release, cancel or removal then takes effect only when the application repeats it.
After a confirm, the hold does not get its TTL again, so the repeat can get `409 expired`. An addition that a later response shows makes `settle` refuse the file. `121a5fa5` settles the confirm rightly.

## Review

A third model compared that rule with the previous build on real processes. Of 2,300 new orders from the earlier fuzzers, it made 2 right and changed no other.
It added 1,200 orders around a deletion, often with a retried deletion. With a line for each attempt, 39 of 600 became right, and none wrong.
Without the last grant's unanswered attempts, 34 of 600 became right, 45 wrong and 7 refused: `TestKnownBugUnansweredReleaseBeforeTheRetryOfADeletionIsIgnored`.
In all, 83 orders no longer lacked units, and none newly did. Their holds lasted an hour; a separate case showed the expiry.
The rule stays, because it ignores only calls without a response, whereas the bug took units from an acknowledged order.

## Still open

No such rule covers a call that follows an ineffective attempt of the last grant. The file is the same as if that attempt had taken effect, so a settlement could only refuse both: `TestKnownBugUnansweredCallOfAnUnprovenUseGoesToTheNextOrder`.

It did not cover a call that precedes every line of the deleted order's grant, which that review found. The file has only the unanswered retry of that grant, and the call's line shows no pool.
The call went to the next order even if it was acknowledged, on real processes too. `121a5fa5` is right.
Such a call can be either order's, so an acknowledged one is now named as ambiguous, and an unanswered one is ignored: `TestCancelBeforeTheRetryOfADeletedOrderSparesTheNextOrder`, which failed before.
Two wider versions refused true files of `TestSettlementReproducesRandomOrdersWithRetries`, the second in 5 of 1,500 seeds. Exempting an order that the shard has inherited left none.
Cost: a file that `121a5fa5` settles is refused until it has the grant's first attempt.

### Review of that rule

A fourth model compared it with the previous build on real processes. Of 32 orders of its case, 14 lacked units before; now 8 of those are right and 6 refused.
Of 3,700 new orders from the earlier fuzzers, one that lacked units is refused, and one id that an unanswered release had closed stays unused. No other result changed.
It added 800 orders that omit the first attempt of a grant, with that grant's retry, another grant of the id and a deletion in any order. 41 no longer lacked units, and none newly did. Their holds lasted an hour.
But 37 that were right now keep the units of an unanswered release or cancel, and 19 are refused. In each, the id of a live order was also sent for a pool that is deleted.
In a separate case of that form, an unanswered confirm was ignored, so its repeat got `409 expired`. The previous build and `121a5fa5` settle that case rightly.

The loss remains if the retry follows the deletion and is refused, as with `pool_not_found`, or follows the next order's grant. By reading, the file then has no earlier use to which the call could belong.
With `pool_not_found`, 7 of 8 orders lacked units, as with the previous build; with `121a5fa5`, all 8. All were right with a line for the first attempt.
No fix was tried. `TestKnownBugCancelBeforeARefusedRetryGoesToTheNextOrder` and `TestKnownBugUnansweredConfirmBeforeAConflictingGrantIsIgnored` show the two.
