# A bootstrap that timed out did not record the site that it had created

**Found by** a model that reviewed [the recorded map version](bug-second-creation-of-an-added-site.md).

**Symptom.** A site and a later shard were added, and that shard's machine did not start. The site sold. The initial site was then lost, and the added one rebooted on unmounted directories. During the recovery, `cluster bootstrap` created it again, and a confirmed grant got `404`.

**Cause.** The command recorded the map version only once no shard was pending.

**Fix.** After each step, it records the latest version up to which every added shard has served.

**Not covered.** The file still lacks a site that first serves after the command's timeout, or that another directory's command has created. The nodes' copies lack it until the next `copy_files`. [Their own records](bug-second-bootstrap-without-a-record.md) cover those cases.

**Tests.** `TestBootstrapRecordsACreatedSiteBeforeItsTimeout`, `TestCreatedMapVersionPrecedesEveryPendingAddedShard`.
