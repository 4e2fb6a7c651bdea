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

## A guess among grants that fit alike

That review also found a loss. If the only acknowledged call was a release from the common pool, its response fitted both grants. `findUse` took the first, so `settle` succeeded, and the order got the other grant's pools. `121a5fa5` refuses that file.
The same guess chose between two quantities of one pool, and gave a confirm or an addition without a body to either grant.

After the trace, each grant that only other lines prove is now compared with the id's other unanswered grants. If the responses contradict it and fit another, its lines are dropped. If they fit both, the command names both lines and changes nothing.
An inherited record decides by itself, and an acknowledged grant owns its pool before an unanswered choice that lists it. The comparison uses bounds on the units of each pool, not the search for a history, so it can call a pair ambiguous that an exact search would separate.

Cost: a file in which the guess was right is refused too, as by `121a5fa5`.

Test: `TestSettlementSelectsAnUnansweredGrantOnlyIfTheResponsesExcludeTheOthers`.

A third model compared three builds on real processes, with 7,500 random orders. The comparison made no order wrong that the previous build had settled rightly. It refuses 47 files in which that build's guess was right, and `121a5fa5` settles three of those.
In at least one of the three, a later release names the pool of the true grant, so an exact search would accept it. That review also found [another loss](bug-settlement-applied-call-of-unproven-use.md).
That refusal is open: `TestKnownBugSettlementRefusesCompetingGrantsThatAReplaySeparates`.
