# A settlement applied an attempt whose retry had taken no units

A model that tested the clients found it with a fuzzer whose file had one line per attempt.

## Symptom

The file listed a release or a removal as `unavailable`, and then its retry with a `422` or `"released": 0`. A later amendment added units to the item. The settlement applied the attempt after that amendment, and 11 of 10 units were sold. That happened even if the shard had inherited the `422`.

An unanswered grant request with other parameters than the id's record made the command refuse a true file. Of two unanswered creations of a pool, the one whose retry got `pool_exists` could set the limit.

## Cause

The parser dropped a refusal that is no outcome, so nothing showed that the attempt had been answered. The import did not read the saved refusals. And to explain an empty release, it looked for an unanswered release before it, and found the attempt of the same call.

## Fix

The command drops every unanswered line whose request has a refusal that holds for all attempts, in any order of the lines. The shard skips one for which it has a saved refusal, or a line with a result.
The second rule is in the shard because only that knows whether an empty release can be another scope's. For that reason `cancelled` and `grant_not_found` drop only the attempts of a call with an id of its own.

The command also drops the unanswered grants of an id whose record has a pool that no listed deletion can have removed. Skipping every mismatch was rejected: after an unanswered deletion, the attempt can be the grant that a bare confirm belongs to.

The fuzzer then found two more cases. A removal by another scope's token, which had got `grant_not_found`, emptied the grant. An unanswered removal now needs the same proof as a release, if another scope can have sent it.
And a live pool was deleted with its orders: its deletion's retry had got `pool_in_use`, but the replay of a `pool_not_found` from before its creation counted as the proof of the attempt. That refusal now answers the attempts before it.
Such a replay also proved a deletion that had no response at all. A `pool_not_found` is now ignored if its request has an earlier one in the file, or an attempt before the pool's creation.

If the first one precedes the file, only a shard can tell. The command therefore asks the id's home, or the origin for an open, close, schedule or placement, and ignores a refusal that is saved there for a pool without a tombstone.
A true proof can be ignored too, if that shard has the refusal but no tombstone. The pool then exists until the deletion's repeat.

A deletion with an `Idempotency-Key` from before the pool's creation replays its `pool_not_found` too. A line has no key, so it equals that of a retry whose first attempt has deleted the pool.
The origin's scan for raises now also reports the pools with such a saved refusal, including those that `121a5fa5` has saved. A lost one precedes the pool's creation in the file. For these pools, a deletion's own `pool_not_found` proves nothing.
So a deletion that did succeed can remain to be repeated, as with `121a5fa5`.

The first version dropped a refused grant's attempt in every case. A model that reviewed it showed that the attempt can have succeeded before its pool's deletion. Without its line, that order's release was applied to
the id's next order. A decision's attempt now stays if all its pools can have been deleted.

Cost: one more request for the ids that have an unanswered grant. If restricted tokens share ids, an unanswered removal is left to its repeat.

## Test

`TestSettlementSkipsAnAttemptWhoseRetryTookNoUnits`, `TestSettlementSkipsAnUnansweredGrantOfADecidedID`, `TestSettlementSkipsARefusedCreation`, `TestReplayedNotFoundProvesNoRefusedDeletion`, `TestReplayedNotFoundProvesNoUnansweredDeletion`, `TestSavedNotFoundProvesNoDeletion`, `TestReplayOfARefusedDeletionProvesNoOtherDeletion`, `TestSettlementSkipsAnUnansweredRemovalThatAnotherScopeMayHaveSent`, `TestRefusedRetryAfterADeletionKeepsTheAttemptsUse`, `TestRecordedRefusalHoldsForAllAttempts`, `TestSettlementReproducesRandomOrdersWithRetries`.

## Review

A second model fuzzed the loss of one of two sites on real processes, after a cut and from a backup, with late retries and restricted tokens. It compared each order with its state before the loss, and repeated each acknowledged call.
It found the dropped attempt of an earlier use by reading, and the foreign removal with the fuzzer. Both cases, and the replayed `pool_not_found`, pass on real processes now.

A third model checked on real processes that a listed or an unlisted early `pool_not_found` deletes nothing, and that a true one of a grant, an amendment or an open still proves a deletion, also beside a surviving site on `121a5fa5`.

A model reviewed the rule for a deletion's own `pool_not_found`. It read it, and reran its cases on real processes beside a site on `121a5fa5`. It found no fault.
