# Events from before format 6 lost their pool, or vanished

**Found by** a model that tested upgrades. The second symptom had been left open in [event-retention.md](event-retention.md).

**Symptom.** After an upgrade, four exchanges on an old order made the feed report its earlier release with an empty pool. If the pool was deleted and the id used again, the release vanished after a few changes of the new grant.

**Cause.** A record without a header names no pool, so the feed takes it from a version of the grant. The index keeps only an id's last eight. An amendment moves the pool's name into the items, and another grant's versions say nothing about the first.

**Fix.** The pool is the first item's. If the index has no usable version, the reader searches the log for it. The test also showed that old cancels and expiries vanished in the same way.

**Rejected.** A release directly follows its grant's record, so the scan could pair them. But a page can start between the two, and a cancel needs a version that can be anywhere. Pinning old versions in the index would cost memory for every old id.

**Cost.** A page with such an event reads the log up to that event. That needs a deleted pool from before the upgrade, within its retention, whose id has since been written about eight times. It was not measured.

**Test.** `TestHeaderlessEventsSurviveLaterChangesOfTheirIDs`.
