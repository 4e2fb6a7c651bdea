# A replay after a settlement listed units that were added later

A model that reviewed the rewritten settlement found it with a fuzzer on real processes.

## Symptom

A lost confirm's line had no `response`, and a later line added items. The confirm's replay listed those items, and a release's replay counted them in `remaining`.

## Cause

Without an unanswered write, the import skipped the search for a history, and applied all additions first.

## Fix

It also searches if the lost calls have both an addition and a line without a body, and so follows the order of the lines.

## Test

`TestReplayOfALineWithoutABodyOmitsLaterAdditions`.
