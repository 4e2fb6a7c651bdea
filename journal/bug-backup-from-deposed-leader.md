# A backup succeeded without acknowledged grants

**Found by** a model that tested backups. A paused leader resumed during `cluster backup`, which exited with 0 and lacked 20 of 20 earlier grants.

**Cause.** The node responded from its own log, without confirming that it still led.

**Fix.** The response leaves through the outbox, after the commit of a new entry.

**Cost.** One empty log entry for each read of a backup, so one a second for each shard under `--follow`.

**Tests.** `TestDeposedLeaderReportsNoOutdatedLengthToABackup`.
