# A settlement refuses some unanswered grants of a reused id

A model found it in 2 of the seeds 700 to 999 of `TestSettlementReproducesRandomOrdersWithRetries`. It is open, and no fix has been attempted.

## Symptom

`settle` refuses a true file, names a line, and changes nothing. In both cases the id was used again after a deletion.

- Seed 903: an unanswered grant had conflicted with the earlier order. The next order's grant is unanswered too, and shares a pool with it. The error is "the id was decided with other parameters or another outcome".
- Seed 741: an unanswered grant that had no effect and an unanswered amendment name the same pool. A release of that pool "is ambiguous".

## Probable cause

This is from reading the lines, and has not been traced. A refused grant's attempt stays in the file if its pools are deleted later, because it can have succeeded before. It then competes for the later lines of that pool.

## Test

`TestKnownBugSettlementRefusesUnansweredGrantsOfAReusedID`.

Seeds 740093 and 740198 are refused too, with "decided with other parameters" and "the response has units that no line adds". They have not been traced.
