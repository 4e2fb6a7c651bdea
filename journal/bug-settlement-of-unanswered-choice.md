# A settlement refused an unanswered choice that had been released

The simulator found it, in the `order-loss` variant. A model that reviewed the rewritten settlement fixed it.

## Symptom

A grant with `any_of` got no response, and its release succeeded. The settlement demanded the grant's response, which the shop never had.

## Cause

Only a response that lists the grant's units counted as evidence of the choice.

## Fix

The releases are evidence too. If they have returned every unit, each option gives the same counts, and the first known pool is taken, which need not be the lost choice.
Otherwise they must show the pool and the whole requested quantity. A smaller quantity proves nothing: an unlisted release can have come first, and its repeat would return units again.

A model that fuzzed the loss of one site later found two more refusals of this kind. An amendment's response lists a cart, which was not read. An option in it to which no amendment adds is now the choice, with its quantity.
And an amendment that was refused as `released` no longer hides the evidence of the releases.

**Still open:** any other unanswered choice that only releases prove is refused by its line. And if only a cancel or a read shows the `sold_out` of a cart of several items, its replay names no `pool`.
The executions in which different items were short leave the same records and the same file, so any name would be a guess.
The pool would have to be in the response to a cancel, which changes that response between releases and so breaks its replay during an upgrade.

## Test

`TestReleasesShowTheResultOfAnUnansweredChoice`, `TestAmendmentShowsTheResultOfAnUnansweredChoice`; for the cart, `TestKnownBugSoldOutThatOnlyACancelShowsNamesNoPool`.

## A seed with the same symptom

Seed 191 of the `loss` variant once replayed a cart's `sold_out` without a pool. A model that reviewed the settlement found another cause: a release had closed the id with `grant_not_found`, and the simulator's file omitted that line.
The later, empty release then proved a `sold_out`. With the line the replay is `cancelled`, so the simulator now lists it, as the runbook asks: `TestRecordedCallsHaveTheRefusalThatClosedAnID`.

A second model checked that on real processes, with the id closed by a confirm, a release or a cancel. With that line's response the replay was `cancelled`. With the line unanswered it was `cancelled` or decided anew, and never `sold_out`.
So only a file that omits the write has the symptom, and the simulator's file was wrong.

## Review

A model settled unanswered choices on real processes, with a smaller quantity, removals, exchanges, deleted options and reused ids. Each order equalled the lost one.
