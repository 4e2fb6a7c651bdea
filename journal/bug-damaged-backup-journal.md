# A restore ignored damage in a backup's journal

**Found by** a model that tested backups. One flipped bit silently dropped everything since the last checkpoint.

**Cause.** A damaged frame counted as the journal's end, as a torn write does. A copy without its state file counted as absent.

**Fix.** A backup has no journal: each sync writes the state, with the log's length and checksum. In the journal of an earlier release's backup, an intact frame with records beyond the replayed end is reported as damage. So is a record log without a state file, which a new copy gets before its first record.

A checkpoint only at the command's end would not cover a `--follow` whose machine dies.

**The last frame.** In an earlier release's journal, damage to it still looks like a torn write, so a restore from such a backup now needs `--accept-loss` for both. The bytes after the replay can also be the middle of a frame
from before the checkpoint. A frame is therefore recognized by its sizes, by its first chunk's offset, or as a zeroed sector, and a flipped bit leaves one of those intact.
A truncation between two frames, or random bytes over a frame's start, can equal the files of an intact backup, so no reader can detect them. They lose nothing silently, because
[`KNOWN UNTIL` is unknown](bug-known-until-after-lost-writes.md) for every such backup, and the settlement takes all calls.

**Review.** A second model reviewed this with real backups of `121a5fa5`. Intact ones restored without consent, also after their journal had wrapped, and none of 88,275 blocks inside frames looked like a frame's start.
It found that a failed pass hid the damage: its checkpoint covered the intact frames, so the replay ended before the first of them, and a restore dropped 544 of 4,920 grants without consent. The check now skips leading frames that end at the log's length.

**Cost.** A pass that adds records takes a checkpoint's flushes instead of one. An earlier release's backup whose machine lost power during a write needs consent.

**Tests.** `TestNoDamagedFileSilentlyShortensABackup`, `TestBackupReportsDamageBeforeTheLastFrameOfItsJournal`, `TestBackupReportsDamageToTheLastFrameOfItsJournal`,
`TestFramesFromBeforeACheckpointAreNoDamage` and `TestRestoreNeedsConsentOnlyIfTheLastFrameOfABackupIsDamaged`.
