# A damaged journal at a holder lost remotely durable writes without a question

**Found by** a model that reviewed the fixes of off-site copies. It changed three bytes in the fifth frame of a holder's journal and destroyed the shard's site. The recovery asked for no consent, and a remotely durable grant was gone.
In the simulator, the status was also healthy while the copy lacked the grant.

**Cause.** The replay ends at the first damaged frame, as if that were a torn write. Only a backup checked for intact frames after it. The shortened copy kept its session, which is what marks a copy as complete.

**Fix.** A holder runs the same check, logs the damage and drops the session. It keeps the prefix, which is still the best source with `--accept-loss`.

**Failed attempt.** That alone did not suffice: the copy still had the session's start, so the leader's next probe restored the session. A holder now adopts no session from an update that it rejects.

**Not covered.** Damage to the last frame, or a truncated journal, looks like a torn write.

**Test.** `TestCopyThatHasLostRecordsDoesNotCountAsComplete`.
