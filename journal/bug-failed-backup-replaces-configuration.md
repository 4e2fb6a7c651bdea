# A refused backup replaced the saved `cluster.toml`

**Found by** a model that tested backups. After one run with an outdated file, the backup's own file could not restore it.

**Cause.** The file was saved before anything had checked it.

**Fix.** A run whose file lacks a shard or a recovery that the directory has records of is refused first. Otherwise the file is saved after every shard has succeeded, or at the start if the saved one lacks some of its shards or recoveries. Empty copies do not count, so a run with a mistaken file does not block later ones.

Requiring a successor of the saved file would refuse every backup after a mistaken edit was undone.

**Tests.** `TestOnlyASuccessfulBackupReplacesASufficientConfiguration`.
