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
