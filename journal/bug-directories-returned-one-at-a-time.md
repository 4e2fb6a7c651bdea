# The remedy for a halt lost grants if the directories returned one at a time

**Found by** the fault sequences. The release then changed the advice and the test, but not the code.

**How it showed.** A restored site halted. The first directory that returned was a lagging voter's. It reached the witnesses' last commit, so the two old disks
elected it: 9,020 of 9,000 units were sold, and the shard then halted for good.

**Cause.** A halt was a property of one poll. The disks that it had shown to be old counted as logs again as soon as any log reached the evidence.

**Fix.** A halt [marks](bug-damaged-disks-counted-as-logs.md) the replica, which gives up its proof, and the replicas that it holds back. The shard resumes once
two voters have unmarked disks, in any order. The fault sequences return the directories one at a time again, in a random order.

The runbook now prescribes that order too. In a large site an idle shard can serve on the copies, and for it each returning directory is just one old disk.
Returning all at once halts such a shard instead.

**Wrong first versions.**

- With two stale watermarks and the third voter down, the first replica that halted gave up its proof, so the second never completed a quorum and stayed unmarked.
  A poll's answer now says that its sender has halted.
- A model that tested the operator's procedures returned all directories at once. The idle shards' latest disks were marked as old, and refused the vouch, although they
  lacked only an election. Such a disk now gets a mark that a vouch overrides. The comparison includes unapplied entries, since an idle shard's last commit index is not on disk.
- The sequences of depth 10 found that an idle shard's copies advance the watermark with records of runs alone, which marked its latest disks as old. A watermark now says whether
  its log ended at its commit (`TestLatestDisksOfAnIdleShardAreNotOlderThanItsCopies`).
- Seed 436 found that a marked disk with the longest log refused a vouch, while the other two waited for that log. It now accepts one beside two unmarked disks
  (`TestMarkedDiskBesideTwoUnmarkedOnesAcceptsAVouch`).

**Cost: a new stall.** A lagging voter's intact disk is marked too if a shard halts on it, since it has the bytes of a restored one. If a second voter lagged in another shard, or had lost
its disk, the remedy ends with a vouch. The sequences' oracle permits that only after such a fault, and counts it. After all directories have returned at once, the shards that a halted one held back need a vouch.

**Tests.** `TestLatestDirectoriesReturnInAnyOrder` fails under `disk_not_marked`. `TestShardThatServedOnTheCopiesKeepsItsGrants`, `TestReplacedDirectoriesReturnAfterAllLatestOnes`
and `TestIdleShardResumesAfterAllLatestDirectoriesReturn` follow the runbook's two paths.
