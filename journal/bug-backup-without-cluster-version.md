# An older build would restore a newer backup

**Found by** a model that reviewed the upgrade protocol. It was read in the code.

**Cause.** A backup did not say which formats its records can have.

**Fix.** Each update carries the cluster version, which the command saves in the file `backup` before the records. From version 9 on it follows the cluster's id, so the previous release refuses the directory. A command refuses a version above its own, and a restore refuses nodes that do not support the backup's.

**Cost.** After the finalization, only upgraded commands can use the directory.

**Tests.** `TestBackupHasTheClusterVersionOfItsRecords`.
