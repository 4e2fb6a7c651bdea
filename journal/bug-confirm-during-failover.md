# A timely confirm got `409 expired` after a failover

**Found by** a model that reproduced the project's recorded wrong answers.

**Symptom.** The leader was paused 100 ms before `expires_at`, and a confirm was sent to a follower at once.

**Cause.** The new leader expired overdue holds before the routers had resent their calls.

**Fix.** For its first 750 ms, a leader expires no hold that an earlier leader may have granted. That covers the resend interval and a round trip between sites. The wait ends 1 s after `expires_at`, by when a router has given up a timely call.

**Failed attempt.** Without that second bound, the promise check saw a confirm succeed that was first sent 2.1 s after `expires_at`.

**Limit.** If the shard has no leader until 1 s after `expires_at`, the confirm usually gets `503`, and its repeat gets `409 expired`. No leader can tell that repeat from a late confirm.

**Cost.** A hold that is due around a failover expires up to 750 ms after the new leader starts.

**Test.** `TestNewLeaderWaitsForCompletionsBeforeItExpiresHolds` failed before.
