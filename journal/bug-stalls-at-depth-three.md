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

## Still open

At `f802607`, five sequences on layout `3,3` stall after the remedy, because too many witnesses "have no record". The run ends at its fifth failure, after 31,915 of 42,383, so there can be more.

- `cut-site,wipe-0,REBOOT-AND-WIPE-CLUSTER`, and the same with `wipe-1`
- `power-off-remote-site,wipe-0,WIPE-SITE`
- `power-off-remote-site,restore-0,RESTORE-SITE`, and the same with `REBOOT-AND-WIPE-SITE`

All had passed before the oracle was narrowed and [old witnesses stopped confirming](bug-old-witness-confirms.md). Which of the two changes they follow from was not traced, and no fix was tried.
`TestKnownBugRemedyStallsAfterAWitnessLostItsDiskOutOfContact` runs three of them.
