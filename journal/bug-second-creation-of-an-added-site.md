# A bootstrap created an added site a second time

**Found by** a model that reviewed the [fix for a recovery during a growth](bug-recovery-and-growth-deadlock.md).

**Symptom.** The only initial site was lost, and the nodes of an added site rebooted on unmounted directories. During or after the recovery, `cluster bootstrap` created the added site again. A confirmed grant got `404`. The previous release did so only after the recovery.

**Cause.** The bootstrap record covered only the initial shards. An added one relied on its registrars, and their new incarnations have no record of it.

**Fix.** The command records the latest created map version in `bootstrapped.map_version`, and treats the shards up to it like initial ones. Without that file, it waits for a pending recovery unless an initial shard serves.

**Failed attempt.** A record that never decreased refused a shard that was added again after a restore with the backup's configuration. An addition now lowers it to the version that it starts from.

**Cost.** Without that file, a recovery of every initial site and a growth can wait for each other, as in the previous release.

Only the command read the file, until [a later fix](bug-second-bootstrap-without-a-record.md).

**Tests.** `TestBootstrapDoesNotRecreateAnAddedSiteAfterARecovery`, `TestBootstrapDoesNotRecreateAnUnrecordedSiteDuringARecovery`, `TestAdditionToARestoredConfigurationIsNotRecordedAsCreated`.
