# A delayed copy of a write acted on the next use of its id

**Found by** a model that tested the core with paused nodes.

**How it showed.** While a gateway was paused, orders were cancelled with one request each, their pool was deleted, and their ids were granted in another pool. The gateway resumed and forwarded
the first copies, which released 3 of 42 new grants. A copy that arrived before the new grant closed the id instead.

**Cause.** Routers resend calls and rely on the saved result. A deletion drops that result, and nothing bounded the age of a copy.

**Fix.** A shard has a logical clock that ticks at each tombstone, and a forwarded write with an earlier reading is stale: see "Freed ids" in `spec/adjustments.md`.
The same rule covers a restricted token's grant or adjustment, whose `403` is not saved. Other grants name their deleted pool, and the id of an adjustment is never freed.

**Rejected designs.**
- Comparing the count of deletions alone starves a remote router for as long as a pool is deleted in every round trip.
- Reading the clock at each send lets a copy carry a tick that follows its call's execution. The reading is therefore fixed for a call id.
- The purge generation rises one step after the tombstone that frees the ids.
- A stale confirm could lose its hold during the extra round trip, so the hold waits for the repeat.

**Cost.** After a deletion or a recovery, a router's writes to grants, and restricted tokens' grants, take one more round trip to each shard until the first stale response has arrived.
Each stale id costs a row write, and up to 65,536 entries stay in a leader's memory. A hold whose confirm was stale can expire 1.5 s late. Requests, responses and the deletion row have appended fields.

**Limits.** Routers and leaders of `121a5fa5` apply no rule. A detached confirm, whose caller got `503`, keeps its own check by time.

**Tests.** `TestDelayedCopyHasNoEffectOnAFreedID`, and those of `stale_write_test.go`.

## An attempt in a paused node's socket

The proxy and the client repeat a silent node's calls elsewhere, and keep its stream open. The node then read the first attempt, took it for a call that it awaits, and repeated it when it was stale: 6 of 42 grants were released.

**Fix.** For 1 s after a stall, a node gives new calls the tick from before it, and responds `503` to a stale write instead of repeating it. A stall counts from 200 ms for streams, and from 1 s for other requests.
On real processes no grant was then lost, after pauses of 0.5 s and 5 s. The test is `TestWriteThatWaitedInAStalledNodeDoesNotPassADeletion`.

**Rejected designs.** A closed connection is no evidence, since the stream stays open. Learning no tick during that second would refuse writes forever at a node that stalls every second.

**Cost.** During that second, writes to grants get `503` if the shard has a deletion that the node had not heard of, even an old one.

**Still open.** An attempt that the network delays on its way to a running node is identical to a new request for the id's next grant, which must succeed. Only ids that are never reused would exclude it.
By reading, the rule also misses a stall during which no timer of the node is due, a backlog that takes over 1 s to read, a node that leads the shard again by then, and an attempt in a paused proxy.
`TestKnownBugAttemptThatArrivesAfterADeletionActsOnTheReusedID` shows the first case.

## Review

A model reviewed both fixes on real processes. Holds, extensions, amendments, releases and cancels ran beside continuous deletions: with kills and pauses, through a proxy whose nodes stalled in turn, with round trips of 1.1 s,
and during an upgrade from `121a5fa5` and a rollback. No write was stuck or executed twice, nor refused after a site's recovery or a restart. An attempt in a paused node's socket had no effect after 1.3 s, and still had after 0.4 s.
Clock steps, restores and growth were only read.

It found that an unrelated deletion made a timely confirm end in `409 expired`, which `121a5fa5` accepts:
- The hold waited 750 ms, which is less than a slow round trip, and than a stalled node's second of refusals. It now waits 1.5 s, and a full table of stale writes keeps such waits unless they are over half of it.
- The caller's repeat after that `503` counted as late. It is now judged by the first attempt.

The tests are `TestHoldAwaitsTheRepeatOfATimelyStaleConfirm` and `TestCallersRepeatOfAStaleConfirmIsJudgedByTheFirstReceipt`. A still later repeat fails, as `TestKnownBugLateRepeatOfATimelyStaleConfirmExpires` shows:
the leader cannot execute the stale call, which may be for the id's earlier grant, and a longer wait would delay the expiry beyond 2 s.

A second model reviewed these two changes on real processes. Timely confirms succeeded with round trips of 1.2 s, and after a router's pause. Confirms that were 0.05 to 1.2 s late got `409 expired`, as did a late one in a grace period.
Stale confirms from three stalled routers did not renew the wait: the hold expired 1.5 s after the last timely one. By reading, only a call that arrives before the deadline or in a grace period renews it.
The rewritten `TestHoldAwaitsTheRepeatOfATimelyStaleConfirm` had lost its stale call shortly after the deadline, so it passed if calls up to 0.5 s late renewed the wait. It has that call again.
Another model checked that edit by reading: it adds one call, and changes no other time or assertion.

**Still open.** The repeat does not end the wait. If a stale extension's repeat leaves the hold less than 1.5 s, the hold expires late: a confirm 1.1 s after `expires_at` got `200`, and `409` without the deletion or on `121a5fa5`.
The hold keeps its units until then, so nothing is oversold. No fix was tried: the leader cannot tell which stale call a write repeats, and ending the wait could expire a hold whose stale confirm is still to be repeated.
`TestKnownBugHoldExpiresLateAfterTheRepeatOfAStaleExtension` shows it.

**Superseded.** [An id now belongs to one order](id-reservation.md), which ends these cases. The tests above are gone.
