# A settlement refused some unanswered grants that had conflicted

A model found it in about 1 of 200 seeds of `TestSettlementReproducesRandomOrdersWithRetries`. It was not shown on real processes.

## Symptom

`settle` refused a true file, named a line, and changed nothing. Each file had an unanswered grant that had conflicted with the id's order. Such a line stays although its retry was refused, if its pools are deleted later.

## Causes

1. The line named a pool of the inherited record, so it counted as that record's request. The shard then reported other parameters (seeds 903, 740093, 760095 and 760109).
2. The record's use then seemed to begin at that line, so an earlier unanswered addition was dropped, although a response needed it (seed 740198).
3. The line competed for a release with an ended use, although a third, acknowledged use had the id at that time (seed 741).
4. It got the responses of another unanswered grant (seed 910961). See [the competing grants](bug-settlement-of-overlapping-unanswered-carts.md).

## Fix

An unanswered grant of a use that the shard has recorded is never imported. An unanswered addition to a pool of such a use goes to the shard, which applies it only if a response needs it. A use that is proven and has not ended gets the release.

Cost: none.

## Test

`TestSettlementAcceptsAnUnansweredGrantThatHadConflicted`.

## Review

A model ran 7,500 random orders on real processes with this build and two earlier ones. It traced no difference for the worse to this fix.
