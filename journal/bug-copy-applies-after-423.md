# A call that was sent once and got `423` took effect

**Found by** a model that reproduced the project's recorded wrong answers, and for amendments a model that tested orders on real processes.

**Symptom.** A node was paused around the opening. One copy of a forwarded grant or amendment got `423`, which the caller received, and another was decided after the opening.

**Cause.** Routers and the transport both copy a call, and a `423` saved nothing. The refusal of an open or close beyond the pool's limit had the same gap.

**Fix.** The shard keeps a watermark of each node's refused call ids in a row, and decides no call at or below it: see [Delayed copies](../spec/opening.md#delayed-copies). It applies from cluster version 9.

**Rejected.** A saved result for each `423` would fill the disk before an opening. An earlier prototype responded `423` below the watermark, which is wrong for an open pool or option; the router now repeats such a call under a new id.

**Limit.** A shard keeps the watermarks of a node's last 8 processes, each for 2^32 calls.

**Cost.** One row of up to 64 bytes for each node, written once per batch with a `423`. A call that a refused one has overtaken takes one more round trip to its shard.

**Test.** `TestDelayedCopyOfACallThatGotPoolClosedHasNoEffect` and `TestNoCopyOfACallContradictsItsFinalResponse` failed before.

## An abandoned attempt through another node

The watermarks are per node. An attempt that got `503` at one node could reach the shard after its retry had got `423` at another, and was granted after the opening.

**Fix.** A forwarded call [echoes the shard's count](../spec/opening.md#abandoned-attempts) of `423`s, which proves that its router still awaited it after the last one. It needs no gate: an older router sends no count, and an older leader ignores it.

**Rejected.** A send time by the wall clock would block a node whose clock is behind. One count for the whole shard would never settle while another pool is closed.

**Cost.** After an opening, each node's first forwarded grants to a shard that has responded `423` take one more round trip. So do its first after a failover, if the shard has responded `423` since the node's last such repeat. A batch with a `423` also writes the clock row.

**Test.** `TestAbandonedAttemptHasNoEffectAfterItsRetryGotPoolClosed` failed before, on 4 of 4 seeds.

**No complete fix exists** for an attempt that a client or a proxy gave up before a node had read it. A paused node reads the same bytes at the same time as in a run in which the caller repeats the id after the opening, and that repeat must be granted.
The close of its connection is no sufficient evidence: it can be lost, or follow a check. That check [was built for deletions, and removed](bug-delayed-deletion.md). Their remedy, a saved refusal, would here refuse the repeat after the opening.
`TestKnownBugAbandonedAttemptIsGrantedAfterItsRetryGotPoolClosed` shows it.

A second model reviewed this, and saw no `423` for an open pool on real processes, also at an added site. It found by reading that a recovery or an older leader can lower the count below a router's, whose abandoned
attempts then passed until the count had caught up. Such a call is now stale, which resets the router's count. `TestCallWithARefusalCountAboveTheShardsIsStale` failed before.

## An attempt whose close has arrived

The usual case is narrower than that proof: a caller or balancer times out after seconds, and its close waits in the paused node's kernel too.

**Fix.** A node or proxy responds `503` to a grant, an amendment or a batch of them if the peer has closed the connection, and its last bytes arrived at least 1 s ago. Confirms and other completions still execute.
A half-close looks the same, so such a caller gets `503` too, but only from a server that stalled for that second. It had the same response after 400 ms in the admission queue.

**Failed attempt.** A request that is pipelined behind a slow one is old without any stall, so the check also needs 1 s since the connection's previous request ended. Taking that time from the last write refused
a half-closed pipeline, because fasthttp buffers the responses of one.

**Measured.** On real processes, without TLS, a node was paused, the attempt closed after 1.2 s, its retry got `423`, and the pool opened. The attempt was granted in 5 of 5 trials before, and in none after.
200 half-closed grants at a running node were all decided.

**Still open.** The attempt is granted if the close is lost, or the node resumes within 1 s of the request; both showed in that run. By reading, so it is if the pause follows the check, if its batch has a completion, and on
systems other than Linux. With TLS, the second counts from the `close_notify`.

**Cost.** One clock reading per request, and one `poll` for an order on a connection that is new or was idle for 1 s.

**Tests.** `TestOrderThatWasClosedWhileUnreadIsNotExecuted` failed before. `TestHalfClosedPipelineIsExecutedBehindASlowCall` failed with the first attempt.

**Review.** A model repeated the case on real processes with TLS. The attempt was refused when sent directly, and through nginx, HAProxy (both modes) and the proxy. It was still granted on a stream, which has no such check,
and as the second request of a pipeline. So it was when the node resumed 0.1 s after a `close_notify`, which nginx sends. The known issue now names these. Across four pauses of up to 3 s, none of 28,000 grants of waiting callers was refused
on those five paths. Under an overload, 421 half-closed grants got no refusal from this check. HTTP/2 at a balancer was not run.
