# Idle shards resumed just before their neighbor halted

**Found by** `TestWatermarksHaltASiteOnTheWrongDisks`, once [slower flushes](bug-damaged-wal-tails.md) had shifted its timing.

**Symptom.** A site started on a backup that lacked one commit of one shard. That shard halted, but two idle ones elected leaders and served. When the latest directories returned together, all three stopped.

**Cause.** Only the leader's watermark knew of the commit. The followers knew that their disks were old, but their logs reached their own evidence,
so they held [no neighbor back](bug-pending-halt.md) before the leader's response arrived.

**Fix.** A poll also waits while another replica of its node is marked as old and has a silent voter. It ends after the same 1 s as the wait for witnesses.
If the leader starts later than that, the idle shards still serve, and the runbook's remedy, one node at a time, keeps their writes.

**Test.** `TestIdleShardsAwaitThePollOfAnOldNeighbor` fails without the fix.
