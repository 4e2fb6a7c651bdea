# A damaged journal at a holder lost remotely durable writes without a question

**Found by** a model that reviewed the fixes of off-site copies. It changed three bytes in the fifth frame of a holder's journal and destroyed the shard's site. The recovery asked for no consent, and a remotely durable grant was gone.
In the simulator, the status was also healthy while the copy lacked the grant.

**Cause.** The replay ends at the first damaged frame, as if that were a torn write. Only a backup checked for intact frames after it. The shortened copy kept its session, which is what marks a copy as complete.

**Fix.** A holder runs the same check, logs the damage and drops the session. It keeps the prefix, which is still the best source with `--accept-loss`.

**Failed attempt.** That alone did not suffice: the copy still had the session's start, so the leader's next probe restored the session. A holder now adopts no session from an update that it rejects.

**The end of the journal.** Damage to the last frame, or a truncation, still looked like a torn write. After the sync of each frame, and before its acknowledgement, the holder now writes
the copy's end and session to `*.synced`. A replay that ends earlier in that session drops the session too. The file never exceeds what is durable, so a torn frame needs no consent.
Earlier builds ignore the file, so it has no gate.

**Not chosen.** The witnesses' record of the log's length. It includes ordinary writes, which the copy normally lacks for up to half a second, so an ordinary site loss would need `--accept-loss`.

**Cost.** One buffered 4 KiB write per frame, and no further sync.

**Not covered.** `*.synced` is not synced itself. Damage to the journal's end goes unnoticed if that file is damaged too, or if the holder lost power before the kernel wrote it back.

**Tests.** `TestCopyThatHasLostRecordsDoesNotCountAsComplete` and `TestRecoveryNeedsConsentOnlyIfAHoldersJournalLacksSyncedFrames`. `TestCopyKeepsSyncedWholeBatchesThroughPowerLosses` checks
that no power loss counts as damage. That test looped forever if the last batch survived a power loss without its callback; it now also counts the sync of an empty update at the log's end.

**Reverted once.** A long test failed with this fix, which had only shifted the timing of [another bug](bug-forced-recovery-before-first-copy.md).

A second model reviewed the fix, and ran 13 seeds of kills, reboots, pauses and cuts on real processes before a site's loss: no remotely durable grant was lost, and no recovery needed consent once all nodes ran.
