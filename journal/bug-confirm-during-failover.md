# A timely confirm got `409 expired` after a failover

**Found by** a model that reproduced the project's recorded wrong answers.

**Symptom.** The leader was paused 100 ms before `expires_at`, and a confirm was sent to a follower at once.

**Cause.** The new leader expired overdue holds before the routers had resent their calls.

**Fix.** For its first 750 ms, a leader expires no hold that an earlier leader may have granted. That covers the resend interval and a round trip between sites.

**Limit.** A confirm that gets `503` arrives anew with its repeat. No leader can know of it, so waiting for it would postpone every expiry without a bound.

**Cost.** A hold that is due around a failover expires up to 750 ms after the new leader starts.

**Test.** `TestNewLeaderWaitsForCompletionsBeforeItExpiresHolds` failed before.
