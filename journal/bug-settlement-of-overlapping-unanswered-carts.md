# A settlement confused two unanswered carts with a common pool

A model that reviewed the settlement found it with a fuzzer on real processes.

## Symptom

An id had two unanswered carts that shared a pool. The second had taken effect, as a confirm's response showed. `settle` refused the true file with "the response has units that no line adds".
If all their pools were deleted and the id was used again, it could instead skip an acknowledged amendment of the new order that named a pool of the first cart.

## Cause

A response was assigned to the first use that had any of its pools. That made the wrong cart a proven use.

## Fix

A response lists every pool of its cart. So an unproven cart with another pool gets the response only if no other use matches.

Cost: none.

## Test

`TestResponseSelectsAmongUnansweredCartsWithACommonPool`. Five variants failed on real processes before the fix, and pass with it.

## Review

A second model ran 48 further cases on real processes. The fix repairs one and worsens none. Ten fail with and without it: six are misapplied, and four refused.

## Still open

If the only acknowledged call is a release from the common pool, its response fits both grants. `findUse` takes the first, so `settle` succeeds, and the order can get the other grant's pools. `121a5fa5` refuses that file.
The line should be named as ambiguous. No fix has been tried. `TestKnownBugSettlementGuessesAmongUnansweredCarts` shows it.
