# A settlement ignored an unanswered exchange whose units were resold

A model that tested the recovery commands on real processes found it.

## Symptom

An exchange took effect without a response, and the cut-off site resold its units as a hold. If that hold's line had no body, the settlement expired it seconds into
a TTL of one hour. Otherwise it refused the true file for a deficit, named no line, and advised to add releases.

## Cause

Only raises and holds could cover a deficit. An unanswered write that no response proves was omitted silently. That also held for a release that needs an unanswered addition, and
for a cancel, release or removal that another scope may have sent. Deletions and extensions return no units.

## Fix

If a deficit remains after the overdue holds and the unanswered raises, the command repeats the dry run of each id with each such write in effect, and with all of them. It names a line
if the returned units would spare a hold or cover a deficit. The shard's own import yields the net change of each ancestor, and a conflict for a write that the records exclude.

The deficit does not prove the write: a hold without a body can have expired instead, and several exchanges can return the same pool's units.

## Cost and limits

A file in which such a hold has really expired beside such a write is now refused until the operator removes the line, because it equals the file of the bug.
Other subsets of three or more unanswered writes of one id are not tried, since their number is exponential (`TestKnownBugSettlementMissesTwoOfThreeUnansweredExchanges`), nor is a return on an id that another scope has closed.

## Review

A model tried a cut with 4,300 lines on real processes: 200 holds without bodies had expired and were resold, beside 300 unanswered exchanges without effect. The earlier build settled that rightly, by its guess.
The fix refused it, 20 ids at a time, so it took 15 edits. Now the error lists every attempt's line, and one edit suffices (`TestSettlementListsEveryAttemptOfAmbiguousWritesAtOnce`).
Each retry also added a round of dry runs: 1,500 attempts of one exchange took 27 s per run, and now 0.3 s. No dry run or refusal changed the order and the two pools that the model read.
It also found that [an unanswered raise could oversell](bug-settlement-applied-unproven-raise.md).

## Test

`TestSettlementNamesAnUnansweredExchangeThatCanCoverADeficit`, `TestSettlementNamesOtherUnappliedWritesThatCanCoverADeficit`, `TestSettlementSkipsAnUnansweredExchangeThatCannotChangeItsResult`.
