# A restore ignored damage in a backup's journal

**Found by** a model that tested backups. One flipped bit silently dropped everything since the last checkpoint.

**Cause.** A damaged frame counted as the journal's end, as a torn write does. A copy without its state file counted as absent.

**Fix.** A backup has no journal: each sync writes the state, with the log's length and checksum. In the journal of an earlier release's backup, an intact frame with records beyond the replayed end is reported as damage. So is a record log without a state file, which a new copy gets before its first record.

A checkpoint only at the command's end would not cover a `--follow` whose machine dies.

**Cost.** A pass that adds records takes a checkpoint's flushes instead of one. In an earlier release's journal, damage to the last frame still looks like a torn write, until the next backup.

**Tests.** `TestNoDamagedFileSilentlyShortensABackup`, `TestBackupReportsDamageBeforeTheLastFrameOfItsJournal`.
