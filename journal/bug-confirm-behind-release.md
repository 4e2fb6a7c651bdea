# A confirm that arrived in time got `409 expired`

**Found by** a model that read the code.

**Cause.** Calls on one id run in order. A partial release into a sold-out pool can wait 1.6 s during a cut, and the confirm behind it was compared with the time at which it ran.

**Fix.** A call finds a hold overdue only if it was so when the call reached the shard's leader. That applies to every call, since a waiting read would otherwise expire the hold before the confirm.

A model that reviewed this showed on real processes that a later read could still overtake the confirm, in the turn in which a handoff's response unlocked the id. Waiting calls now run before the next event
(`TestLateReadDoesNotOvertakeBlockedConfirm`).

For a change of leader, see [its own entry](bug-confirm-during-failover.md).

**Test.** `TestConfirmBehindWaitingReleasePrecedesExpiry` failed before.

## A wait of over 3 s

**Found by** a model that tested the core, on real processes and on `121a5fa5` too. A sold-out pool's origin had no quorum, so a partial release waited. The confirm behind it reached the leader 8.7 s before `expires_at`,
got `503 rights_unreachable` at each attempt, and `409 expired` when the fault ended: 5 of 12 holds.

**Cause.** The leader discarded a blocked call after 3 s, and with it the time of its arrival. This entry had listed that as a limit. Routers keep a confirm only when its shard is silent.

**Fix.** The leader keeps the first timely attempt of each confirm or extension, for up to 2 minutes, and sends no response. The router's own timeout then responds and detaches the call, which carries it across a change of leader.
Further attempts still get `503` after 3 s, so repeats take no more slots than before.

**Rejected without building.** If the router detached the call on the shard's `503`, the release could end, and the expiry run, between that response and the next copy. If the leader responded and kept the call, a change of leader would lose it.
An unlimited wait would break the settlement's export, which begins only 3 minutes early.

**Cost.** The first attempt gets `503 timeout` after 4 s, instead of `503 rights_unreachable` after 3 s. A wait of over 2 minutes still loses the confirm.

**Test.** `TestTimelyCompletionOutlastsAWaitingRelease` failed on all 16 seeds. The finder's case now expires 0 of 12.

The same model measured that a node keeps only 7,022 detached calls for each of three shards, where the documents promised 16,384. That sentence was never true, since the shards share one quota. It now says 16,384 in all.

**Review.** A second model ran seven real nodes, with about 85 holds that waited behind a release, a cart's or a child's release, an amendment or an exchange. Confirms and extensions came by HTTP, the proxy and the CLI.
Without a further fault, all succeeded, and other calls of the shard stayed prompt. The Go client repeats the first attempt's `503 timeout`, so it returns `rights_unreachable` after 8 s instead of 3 s. No release waited across a cut. Tokens and reused ids were only read.

With a change of leader, up to 11 of 24 callers that kept repeating got `409 expired`. A repeat reached the new leader first and was kept, so the detached call got the `503`, which ended it.
A leader now keeps every timely detached call, and no attempt that is late by its stamp. That costs one more slot for each node with such a call. `TestRepeatDoesNotReplaceATimelyConfirmAtANewLeader` failed before, and the real case then lost none.

By reading, and then in the simulator, that model found that a later stall of 200 ms made the new leader forget the grace period in which the waiting call had arrived, so it counted as late.
A full period is now kept for 2 minutes after its end (`TestStallDoesNotMakeAWaitingConfirmLate` failed before). One of under 250 ms is not, since an overloaded leader can have thousands.

With 8,000 waiting confirms in four pools, a graceful change of leader lost 2,298, twice. The routers' copies had filled the leader's slots, and the `overloaded` response to a copy ended its detached call.
Such a copy now gets no response. The same case then lost none, and `TestFullQueueDoesNotEndAWaitingConfirm` failed before.

**Second review.** A third model ran those three repairs on seven real nodes with channel tokens, through a graceful change of leader, pauses of 0.15 to 0.4 s, deletions of other pools, and disks that refused new grants.
Every timely confirm that waited succeeded, unless its own pool was being deleted. Holds with no confirm, another channel's, or one that was 2 s late expired. One that was 0.3 s late succeeded at a new leader, as the grace period allows. It found two bugs of the first fix:

- A router without a slot for another waiting call responded without detaching it, as the second model had read. With 1,024 open files and 500 confirms in one pool, a graceful change of leader lost 270, twice.
  The router now detaches it, and the case lost none. That costs the leader a slot for each copy, for 3 s. `TestConfirmWithoutParkedSlotIsDetached` failed before.
- If the pool's deletion ended the wait, a call that the leader's own node had received closed the freed id, long after its `503`. The id's next grant got `409 cancelled`: 3 and 7 of 13. Only forwarded calls can be stale.
  A confirm or extension that has waited 4 s now acts only on a hold, and the case closed none. `TestWaitingConfirmDoesNotCloseAFreedID` failed before. By reading, a router without a slot responds earlier, so its call can still close the id within those 4 s.

With 14,000 releases in one pool, about a quarter of their confirms got `503 overloaded`, were not repeated, and expired.
By reading, a call waits before its token's scope is checked, so any seller can fill the 1,024 slots behind an id that it knows, with extensions of distinct ids.

**Third review.** A fourth model ran those two repairs on seven real nodes, and found no bug in them. Each test fails without its repair.
With 1,024 open files, it sent 600 confirms and 200 extensions, half to the leader's node and half to another, and repeated a third. 340 found no slot. Every call got a response, no node crashed, and all 800 holds could be confirmed:
without a further fault, through a graceful change of leader, and twice with two nodes on `121a5fa5` (a leader of the new version, which did not change). It checked the release of the slots only by reading and by the unit test.
The case of the deletion still closed some ids, also without a confirm: [the release itself does that](bug-waiting-release-closes-freed-id.md).

**Still open.** The Go client and the proxy send a confirm to the leader, so one process has both copies. Its crash after `expires_at` lost all 36 of theirs, and a pause of 3 s often did
(`TestKnownBugConfirmBehindAReleaseIsLostWithItsNode`). A fix would replicate the waiting call, which is a new row, and was not attempted.
