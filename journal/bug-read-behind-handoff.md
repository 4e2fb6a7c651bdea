# A handoff in flight at a cut blocked its id until the heal

**Found by** a model that listed the documented limits, and again by one that tested the core.

**Symptom.** The release, and every read of its id, got `503` for the whole cut. A hold did not expire.

**Cause.** The home shard cannot tell two executions apart. In one the target has applied the release and resold the unit, so `held` or `confirmed` would show one seat twice,
and freeing it at home would oversell. In the other the request was lost, the pool rightly responds `sold_out`, and `released` would make that false.

| Option | Verdict |
| --- | --- |
| A new state, `releasing` | Built in `4fc5bf3`, and removed. Existing programs do not know it, the checkers had to accept more, and the release still waited |
| The old state, with an extra field | Not linearizable: a program that ignores the field sees two ids with one seat, or a hold beyond `expires_at` |
| The new state at once | A later `sold_out` can be false |
| **The new state, once no sold-out proof counts the units** (chosen) | True in both executions, and the release completes too |

**Fix.** A release lowers a count and frees units, and only the second must not happen twice. The home shard [lowers a reachable count](../spec/handoff.md#an-unreachable-target),
completes the release, and leaves it to the target's response which shard frees the units. The checkers are as strict as before `4fc5bf3`.

**Cost.** Until that response, a request for no more than those units gets `503` where it could have got `sold_out`. The pool's audit is incomplete until then, and its status for 3 s longer.
The pool's row has three more fields, and a handoff's two.

**Tests.** `TestHandoffInFlightEndsDuringCut` and `TestHandoffInFlightEndsWhileItsBrokerIsStopped` fail without the fix. `spec/detached.pml` checks the protocol.
`TestFiguresAreIncompleteWhileTheyMayLackARelease` and `TestAuditThatMayLackAReleaseRefusesNoDeletion` cover the readers of `allocated`.

On real processes, such a release got `503` in four of four cuts before, and now `200` within 1.6 s. Those runs also found a mistake that 7,600 seeds had missed: a detached handoff set no timer,
so an idle pool never settled it. `TestIdlePoolSettlesDetachedHandoff` failed before.

## Still open

If no reachable shard has the count, as when the origin of a cluster's only site has no quorum, the unreachable side may still prove `sold_out`. No state is then true in both executions,
so the id gets `503`. The same holds for an overdue hold whose expiry waits. `TestKnownBugHandoffEndsWithoutReachableCount` shows it.

A handoff to a stopped member of a serving broker also waits, by choice: to detach it would end the whole pool's refusals for the sake of one id.
So do the writes of an id whose pool is deleted before its release completes. Its reads get `404` (`TestIDOfHandoffInFlightIsNotFoundAfterForcedDeletion`).
