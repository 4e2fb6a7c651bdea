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
