# A backup refused a volume with room

**Found by** a model that tested backups. With 80 MiB of 1,000 free, it failed with "no space left on device", and `--follow` exited.

**Cause.** It applied the reserve that a holder leaves to its own replicas.

**Fix.** A backup reserves nothing, and `--follow` retries while the volume is really full.

**Tests.** `TestBackupReservesNoSpace`.
