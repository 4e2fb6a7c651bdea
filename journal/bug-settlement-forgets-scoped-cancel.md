# A settlement forgets the cancel of another scope

A model that reviewed the settlement reported it, and another reproduced it in the simulator. It is open.

## Symptom

A restricted token cancels an unused id, and another seller is then granted that id. Both writes are lost and settled. The cancel's repeat gets `403`. If its token had closed the id before the loss, it succeeds without the mark of a replay.
The order is unchanged in both cases.

## Cause

The cancel's result belongs to its token's scope. A line does not name its token, so the import saves no result.

## Why it is open

Saving the result for every scope that excludes the grant would give a third seller a success instead of its `403`. The scope could be inferred if only one qualifies. That has not been attempted.

## Test

`TestKnownBugSettlementForgetsTheCancelOfAnotherScope`.
