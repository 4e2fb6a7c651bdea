# A pool was deleted after `DELETE` had got `409 pool_in_use`

**Found by** reading, after the [same bug in the Go client](bug-definite-error-after-undecided-attempt.md), and by a model that tested the shipped load balancers.

**Symptom.** A `DELETE` waited in a paused node. The caller, or its load balancer, gave up and repeated it at another node, and got `409`. The holds were cancelled,
the node resumed, and the pool and its name were gone. By reading, a forced `DELETE` that got `404` could likewise delete a pool that was created later.

**Cause.** A deletion has no id, so its refusal [cannot be saved](bug-write-after-not-found.md): the operator who empties the pool sends the same bytes again, and must succeed.

**Fix.** What distinguishes the old attempt is that its caller has left. A node reads a fence from the origin, checks that the caller is still connected, and sends the deletion
with that fence. Every refusal advances the fence first. [The specification](../spec/adjustments.md#delayed-deletions) has the argument.
The proxy at first checked its caller only once. A model that reviewed the fix showed that it then kept its attempt open, and even sent a new one, after the caller had left. It now polls
the caller's socket, and closes its own (`TestDeletionEndsUpstreamWhenItsCallerLeaves`).
HAProxy needed `option abortonclose` for the same reason. A pool that does not exist is not fenced, or concurrent deletions of it would fail each other.

| Option | Verdict |
| --- | --- |
| Only check the connection | A node can pause after the check, and a copy can wait in a gateway after its node has responded `503` |
| A deadline in the request | It would make deletions depend on the clocks of two machines |
| Let every attempt supersede all earlier ones | Concurrent deletions would fail each other. Only a refusal has to |
| An optional `Idempotency-Key` | Sound, but it protects no existing program |

**What remains.** If a node cannot see that its caller has left, because the closing packet is lost or an intermediary keeps the connection, the old attempt is identical to
a new request in everything that the cluster can observe. No fix is possible without an id, and `TestKnownBugDeletionWhoseCloseIsLostFollowsTheRefusalOfItsRetry` shows it. The Go client, the proxy and the commands report such a retry as undecided.
A creation needs none of this: its refusals are permanent.

**Cost.** One more round trip to the origin for each deletion, and one record for each refusal. An unforced deletion's `409` now needs the origin's commit. A caller that closes
its sending half before the response, as `nc -N` does, gets `408`. Every `DELETE` is now logged, also one that the audit refuses.

**Tests.** `TestAbandonedDeletionIsNotSubmitted` and its neighbors in `httpapi`; `TestDelayedDeletionIsFencedByTheRefusalOfItsRetry` and `TestWaitingDeletionIsFencedByALaterRefusal` in the simulator.
