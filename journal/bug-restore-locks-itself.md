# A restore with the backup's `cluster.toml` in place reported a lock

**Found by** a model that tested backups. No other process used the directory.

**Cause.** The edit of the configuration and the backup each locked the directory, through two descriptors.

**Fix.** The restore takes the lock once if both are the same directory.

**Tests.** `TestRestoreTakesTheBackupsConfigurationInPlace`.
