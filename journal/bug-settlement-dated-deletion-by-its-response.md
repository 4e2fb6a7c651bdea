# A settlement dated a deletion by its response

A model found it by reading, and showed it in the simulator. It was not shown on real processes.

## Symptom

A file had an unanswered deletion, an unanswered grant that reused an id of that pool, a confirm without its body, and then the successes of both retries. The confirm was dropped, so the new order stayed a hold and could expire.

## Cause

Each call before the deletion's final response counted as the deleted order's, although the first attempt can have taken effect.

## Fix

An acknowledged call without a pool is ambiguous if it follows an attempt of the deletion and one of the new grant. The command names its line.

Cost: that file is refused even if the call did belong to the deleted order.

## Test

`TestCallBetweenTheAttemptsOfADeletionIsAmbiguous`.

## Review

A model compared three builds on real processes, with 7,500 random orders that had unanswered and undelivered calls. The rule newly refused two true files.
In one, the new grant was a cart with the deleted pool, which cannot have followed the deletion. Such a call belongs to the deleted order again: `TestCallBetweenTheAttemptsOfADeletionExcludesACartOfThatPool`.
The other is still refused, although a later response shows that the deletion's first attempt had no effect.
`121a5fa5` settles it: `TestKnownBugSettlementRefusesACallAfterAnIneffectiveDeletion`.

A second model compared the exception for carts with the previous build on real processes, with 7,700 random orders, also with parent pools and two sites. It made no order wrong.
