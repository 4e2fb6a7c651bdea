# A settlement confused the releases of items that a lost amendment had added

A model that reviewed the settlement found it by reading, and another reproduced it in the simulator.

## Symptom

An amendment had no response, and releases without an id then returned whole items. `settle` refused the true file, for example with "the release must name one of the grant's pools".

## Cause

A release without an id is identified by its item. The import computed that identity from the record before the lost amendments, which lacked the item, or was no cart yet. Such releases therefore shared one identity,
also with an inherited release. The search for a history saw only the first, and missed the proof of the amendment.

## Fix

The identity is the requested pool if the record lacks it, or if the release returns a whole item and the file lists an addition.

Cost: a file that lists one release both with and without its pool, beside an unanswered addition that had no effect, can be refused as ambiguous.

## Test

`TestSettlementDistinguishesTheItemReleasesAfterALostAmendment`.

## Review

A model settled lost item releases on real processes, also with a reused id. The fix holds. It also reproduced the cost: `e5ea840c` accepts that file, which is now refused.
The search for a history now lets the second release replay the first, if that has emptied a single grant, which removes the cost: `TestSettlementAcceptsAReleaseRepeatedWithoutItsPool`.

A model reran the release with and without its pool on real processes, also among 7,500 random orders, and found no fault in that fix.
