# A timely confirm got `409 expired` after a failover

**Found by** a model that reproduced the project's recorded wrong answers.

**Symptom.** The leader was paused 100 ms before `expires_at`, and a confirm was sent to a follower at once.

**Cause.** The new leader expired overdue holds before the routers had resent their calls.

**Fix.** For its first 750 ms, a leader expires no hold that an earlier leader may have granted. That covers the resend interval and a round trip between sites.

**Failed attempt.** With only that rule, the promise check saw a confirm succeed that was first sent 2.1 s after `expires_at`. Ending the wait 1 s after `expires_at` avoided that, but lost the timely confirms of a longer outage.

**Cost.** A hold that is due around a failover expires up to 750 ms after the new leader starts.

**Test.** `TestNewLeaderWaitsForCompletionsBeforeItExpiresHolds` failed before.

## Longer outages

Without a leader until 1 s after `expires_at`, the confirm got `503` and its repeat `409 expired`. No leader can distinguish that repeat from a late confirm, but the router of the first attempt can.

**Fix.** The router [keeps sending the call](../spec/expiry.md#outages) after its `503`, with its time of receipt. The grace period follows every election, and now also a pause that the leader's term survives. A late call waits for its end.

**Rejected.** A longer grace period for all calls depends on each caller's backoff, and accepts late confirms.

**Cost.** After an outage, overdue holds expire 750 ms later, and a late confirm waits that long. A confirm or extension that got `503` now usually takes effect once the shard is back, within 2 minutes.

**Test.** `TestOnlyTimelyCompletionsSurviveALostQuorum` failed before, on 16 of 24 seeds.

**Still open.** If the receiving node is paused or killed as well, no running process knows that the confirm was timely. The same holds after 2 minutes. `TestKnownBugTimelyConfirmAtAPausedNodeIsLate` shows the first.

A second model reviewed the longer outages on real processes, and fixed [a confirm of a reused id](bug-detached-confirm-of-reused-id.md) and [a second stall](bug-second-stall-ends-grace.md). With 16,000 confirms kept,
a node used 8% of a core and 72 MiB, and all succeeded. Overdue holds stay allocated during the grace period, so a buyer can get `sold_out` beside them.

## Why the rest stays

**A confirm that no running node can deliver.** Compare a run in which it waits in a killed, paused or cut-off node with one in which it was never sent. The leader sees the same in both, and in the second it must expire the hold on time.
It may then sell the units again, so no later evidence can help. A node that saved the call, or read its arrival time from the kernel, would help only if it returned within the next leader's grace period. That was not built.
The 2 minutes and the 16,384 calls bound a node's memory. Larger values would move those limits, and keep an abandoned confirm in force for longer.

**A revoked token.** A revocation refuses the calls that a node reads after it. The kept call was authorized at its receipt, and its `503` left it undecided, like a write in the log of a leader that then loses its quorum: that too commits when the shard returns.
Dropping it would give `409 expired` to a paid order whose seller rotates its token during the outage. So it is not dropped.
