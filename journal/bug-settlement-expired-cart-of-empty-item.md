# A settlement expired a live cart because one item was empty

A model that reviewed the rewritten settlement found it on real processes.

## Symptom

The file had a release of one item that reported 0 units, and lacked the earlier release of that item, as it may. The whole hold expired, ten minutes before its `expires_at`.

## Cause

The import took every empty release of a hold as proof of its expiry.

## Fix

An empty release of one item proves that only if the hold is overdue, or its expiry is unknown. Otherwise it empties that item.

A fuzzer then showed the same for an unanswered cancel before an empty release: the hold read as `expired` an hour early. Such a cancel is now applied first.

## Test

`TestEmptyReleaseOfOneItemExpiresNoLiveHold`, `TestUnansweredCancelExplainsAnEmptyRelease`.
