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

**Tests.** `TestCopyThatHasLostRecordsDoesNotCountAsComplete` and `TestRecoveryNeedsConsentOnlyIfAHoldersJournalLacksSyncedFrames`. `TestCopyKeepsSyncedWholeBatchesThroughPowerLosses` checks
that no power loss counts as damage. That test looped forever if the last batch survived a power loss without its callback; it now also counts the sync of an empty update at the log's end.

**Reverted once.** A long test failed with this fix, which had only shifted the timing of [another bug](bug-forced-recovery-before-first-copy.md).

A second model reviewed the fix, and ran 13 seeds of kills, reboots, pauses and cuts on real processes before a site's loss: no remotely durable grant was lost, and no recovery needed consent once all nodes ran.

## The record of the end was lost too

The fix above left `*.synced` unsynced, and read a damaged one as a length of 0. It was listed as a known issue. In the simulator, a holder's power loss and a truncated journal
then made `recover` drop a remotely durable grant without asking.

**Fix.** The file has two slots, which are overwritten in turn and synced before the acknowledgement. The state file says that they exist. A missing or damaged slot now drops the session,
unless it can be a torn write. That is exact: a slot is written only after its frame is durable, so beside a torn slot the journal is longer than the other slot and the checkpoint.
A slot holds its record twice, so that one damaged block costs no consent. The first checkpoint after a start rewrites both slots, while the state file does not require them.

| Rejected | Why |
| --- | --- |
| One synced slot | A power loss can tear it, so an ordinary fault before a site's loss would need `--accept-loss` |
| Creating the slots before the check of the free space | The copies grew by 48 KiB in the disk reserve, which `TestCopyJournalsDoNotGrowInTheDiskReserve` found |
| An atomic replacement per frame | It takes two more flushes instead of one |

`121a5fa5` ignores the state file's new field, and drops it at its first checkpoint, which precedes its first frame. So a rollback needs no gate and causes no doubt.

**Cost.** A second flush per frame, which a remotely durable write waits for, and four more flushes per copy after a start.

**Not covered.** A holder whose journal and slots are rolled back together, which is a restored disk.

**Tests.** `TestRecoveryNeedsConsentIfAHoldersJournalAndSyncedStateBothLackTheLastFrame` fails in all three variants without the fix. `TestCopyReportsALostFrameButNoPowerLoss` cuts the power at each write.

**Review.** A second model truncated a holder's journal and removed `*.synced` on real processes. `recover` asked for consent, where the earlier build lost the grant. Two sites under load showed no false doubt after 18 power losses of an ext4
image, nor after upgrades from `121a5fa5` and rollbacks. In two pairs of runs each, the median of sequential remotely durable grants rose from 4.3–5.5 to 6.3–6.5 ms, and with a round trip of 60 ms from 71 to 74 ms.
