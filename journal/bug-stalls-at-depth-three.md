# A power loss soon after the other site's disks were replaced needed a vouch

**Found by** a model that ran `TestFaultSequences -depth 3` on layout `3,3`.

**How it showed.** After the latest directories had returned, a site sold nothing, and said that too many witnesses had no record. There were two causes.

## An idle shard reported only every 30 s

`wipe-0,wipe-1,REBOOT-AND-WIPE-CLUSTER`, its mirror image and `back-up-and-idle,replace-remote-machines,REBOOT-AND-WIPE-CLUSTER` empty two witnesses of an idle shard, and reboot it before its next report.
For the same time, a witness with a restored disk or a damaged WAL kept an earlier record, and confirmed a restore that it should have exposed.

**Fix.** A leader repeats its report every second, and at once to a witness whose record has gone back. That replaces the query with which a wiped witness asked for a report in a cluster of one site.
A query from another site would have had to find each leader, and a witness cannot know that its record is an earlier one.

An emptied witness is [not ready](bug-witness-ready-without-records.md) before that report.

**Cost.** An idle shard sends its witnesses a message a second, and no disk is written. With 8 or more remote witnesses, which takes 9 sites, the period grows by a second for every four.

**Tests.** `TestPowerLossSoonAfterRemoteDisksWereReplaced` and `TestIdleLeaderReportsToRestoredWitnesses` fail without the fix. The oracle of the sequences is stricter: it now expects an idle shard
to have informed every node that it has reached for 1.5 s.

## Every witness is replaced while the site is down

`power-off-site,replace-remote-machines,REBOOT-AND-WIPE-CLUSTER` leaves no record of site 0 anywhere else.

| Correct execution | Faulty execution |
| --- | --- |
| The site loses power, the other site's machines are replaced, and the site starts | The site sells and loses power, the other site's machines are replaced, and the site starts on snapshots from before the sale |

Every disk and response is the same, so serving could lose data. The guarantees list this stall, and the oracle permitted it, with one vouch, in the same sequence without the disaster. It failed here only because
the test forgot that a directory which it set aside and put back had been a replacement.

The first correction widened the simulator's `mayLackRecord`, so one such directory anywhere could excuse a vouch, as a model that reviewed it pointed out. That function is as before again. The sequence
vouches only for a shard of which most remote nodes had replaced disks without any contact before the disaster. `TestOracleClassifiesKnownSequences` runs this one.

**Rejected.** A replaced witness could copy its record from the other two. That would end this stall, but after replacements during a cut the copies would confirm restored volumes, which today stop.

## The remedy outdated current records

At `f802607`, five sequences on layout `3,3` stalled after the remedy, because too many witnesses "have no record":

- `power-off-remote-site,wipe-0,WIPE-SITE`
- `power-off-remote-site,restore-0,RESTORE-SITE`, and the same with `REBOOT-AND-WIPE-SITE`
- `cut-site,wipe-0,REBOOT-AND-WIPE-CLUSTER`, and the same with `wipe-1`

**Cause.** One witness of site 1 had lost its record while that site was out of contact. In the remedy, the last node caught up on its wrong directory, so its latest one was behind the watermark.
Since [old witnesses stopped confirming](bug-old-witness-confirms.md), that outdated the second of three records.

**Fix, without a reboot.** Each record has [its own watermark](bug-restored-witness-unnoticed.md), which proves it current. `TestRemedyWithoutARebootKeepsTheRecordsOfAnotherSite` fails without the fix.

**After a reboot the stall is necessary.** In both of these executions, the sites are cut and node 0 is wiped first.

| Correct execution | Faulty execution |
| --- | --- |
| All nodes lose power. Site 0 starts on empty directories, and gets its latest ones back in the order 0, 1, 2 | Site 0 loses power, and every disk is backed up. Node 2 starts, and records a sale of site 1. Both lose power. Site 1 starts on its backups. Site 0 starts on empty directories, and gets its backups in the same order |

Every disk, watermark and response is the same. Node 2 knows that its directory is not the last one that it ran on, and nothing about its record.
An attempt that trusted a record without a watermark ended the stall, and lost the sale in `TestOldDirectoryThatReturnsLastConfirmsNoOtherSite`.

The sequences now vouch for such a shard, only if fewer than half of its witnesses remain without those that lost their watermarks, caught up on another directory and then got the latest one.
`TestKnownBugRemedyStallsAfterAWitnessLostItsDiskOutOfContact` shows the vouch.

## The remedy marks a lagging disk

Of 900 random sequences of depth 4 on six layouts, two failed, and both reduce to `isolate-2,restore-1,RESTORE-SITE`. Only node 0 has the last commit. The latest directory of
node 2 returns first, is short of the evidence, halts, and is therefore marked. Node 1 was marked before. When node 0 returns, one unmarked log is left.

**Not fixed.** Node 2's disk matches its watermark, so a halt need not mark it. That changes rule 16, and needs `spec/restore.pml` to model directories that return one at a time.
`TestKnownBugRemedyMarksALaggingDiskBesideAnOldOne` shows the stall, which [now takes a reboot](fault-sequences.md#a-lagging-disk-in-the-remedy).
