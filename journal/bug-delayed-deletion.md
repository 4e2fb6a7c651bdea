# A pool was deleted after `DELETE` had got `409 pool_in_use`

**Found by** reading, after the [same bug in the Go client](bug-definite-error-after-undecided-attempt.md), and by a model that tested the shipped load balancers.

**Symptom.** A `DELETE` waited in a paused node. The caller, or its load balancer, gave up and repeated it at another node, and got `409`. The holds were cancelled,
the node resumed, and the pool and its name were gone. By reading, a forced `DELETE` that got `404` could likewise delete a pool that was created later.

**Cause.** A deletion has no id, so its refusal [cannot be saved](bug-write-after-not-found.md): the operator who empties the pool sends the same bytes again, and must succeed.

**Fix.** What distinguishes the old attempt is that its caller has left. A node reads a fence from the origin, checks that the caller is still connected, and sends the deletion
with that fence. Every refusal advances the fence first. [The specification](../spec/adjustments.md#delayed-deletions) has the argument.
The proxy at first checked its caller only once. A model that reviewed the fix showed that it then kept its attempt open, and even sent a new one, after the caller had left. It now polls
the caller's socket, and closes its own.
HAProxy needed `option abortonclose` for the same reason. A pool that does not exist is not fenced, or concurrent deletions of it would fail each other.

| Option | Verdict |
| --- | --- |
| Only check the connection | A node can pause after the check, and a copy can wait in a gateway after its node has responded `503` |
| A deadline in the request | It would make deletions depend on the clocks of two machines |
| Let every attempt supersede all earlier ones | Concurrent deletions would fail each other. Only a refusal has to |
| An optional `Idempotency-Key` | Sound, but it protects no existing program |

**The close can be lost.** The first fix called that case impossible without an id, which was a wrong guess: the kernel of a paused node knows when the request arrived.
On real processes, a `DELETE` whose connection stayed open deleted the pool after its repeat's `409` or `404` in six trials of six. It now gets `503` in all six.
A refusal advances the fence 500 ms after its request arrived, and a deletion uses no fence that may have advanced over 450 ms after its own arrival.

| Option | Verdict |
| --- | --- |
| Refuse a deletion that has waited longer than a fixed time | A short timeout of the caller defeats it, and an origin with a slow disk could never delete |
| Compare the request's age with the fence's, without the refusal's delay | The node does not know when in the round trip the origin was read. A new `DELETE` just after a refusal would get `503` |
| Require a token from an earlier read | It fails every existing program, and an optional one protects none |

The first version kept one age for all fences of a shard. A model that reviewed it showed that, at round trips of 300 ms, a job's refusals of other pools then kept empty pools from being deleted.
Each deletion now has its own.

**What remains.** The network, an intermediary or a paused virtual machine can deliver the first attempt *after* its retry, and without the close. Take two executions: in one the caller
sends attempts 1 and 2, and attempt 1 is delayed. In the other it sends only attempt 2, gets `409`, empties the pool and sends a new `DELETE`, which must succeed. Every node receives
the same bytes at the same times in both, so no rule can refuse one and serve the other. An expected failure showed it. The Go client, the proxy and the commands report such a retry as undecided.
The kernel reports only when a connection's last bytes arrived, and only Linux does. A request that is pipelined behind a waiting `DELETE` therefore makes it look new.
The connection's previous read would be a safe bound, but would give `503` to a deletion on any idle connection after a refusal elsewhere. That was not built.
A creation needs none of this: its refusals are permanent.

**Cost.** One more round trip to the origin for each deletion, and one record for each refusal. A `409`, and the `404` of a pool that never existed, take 0.5 s instead of about 20 ms. Of two racing deletions, one can get `503`. An unforced deletion's `409` now needs the origin's commit. A caller that closes
its sending half before the response, as `nc -N` does, gets `408`. Every `DELETE` is now logged, also one that the audit refuses.

**Tests.** They were deleted with the fence.

## The key replaces the fence

The sections above describe `ac715e8`. Their argument that no rule can tell a late attempt from a new request is right. The wrong guess was that the new request must
therefore succeed. Refusing both is safe, and costs a caller one header.

The origin now saves each deletion's result under its pool, `force` and `Idempotency-Key`. All deletions without a key share the empty key, so an optional key does protect
existing programs. The fence, its second round trip, the kernel's arrival times, the 0.5 s delay, the check for a closed connection and the balancers' special case are deleted.

| Choice | Why |
| --- | --- |
| A success is saved too | The Go client took a replayed `404` for its own success, although another caller may have deleted the pool |
| Without a key, a saved `404` becomes `409 pool_exists` once the pool exists | A cleanup script takes `404` for "gone", and would leave a pool on sale |
| Without a key, a deleted pool gives `404` whatever was saved | No attempt can have an effect any more, and `409 pool_in_use` would be false |
| A node's audit passes its refusal to the origin | Only the origin can order it with an attempt that is gathering units. That attempt checks again before it saves the tombstone |
| The fence counts of format 5 are ignored | The upgrade stops every node, which ends the attempts that they counted |

The tests are in `internal/testing/sim/deletion_key_test.go`, such as `TestDeletionThatArrivesAfterTheRefusalOfItsRetryHasNoEffect`.

**Review (model-labelled).** Nine of ten mutants of the origin, the node, the proxy and the client failed a test, including that of the balancers. One that omits `force` from the saved key survived, and
`TestRefusalOfAnUnforcedDeletionStopsNoForcedOne` now fails for it. On real processes, refusals with and without a key were replayed by a node and the proxy, after the pool was emptied and every node was killed.
