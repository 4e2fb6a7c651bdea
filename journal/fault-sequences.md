# Fault sequences

## Problem

An open-ended search for mistakes that lose data never ends, since no design with local commits detects every restore. The
seeds also decided whether a shard had to serve by asking the implementation for its witnesses and their records. A poor
choice of witnesses therefore excused the stall that it caused.

## Choice

Enumerate every short sequence of actions, and compare each with a fixed fault model. The oracle knows only the faults: a
node is *informed* of a commit if no fault separated it from the leader for 1.5 s afterwards. A restore must be detected if a
reachable node of the site, or the whole of another site, is informed of a lost commit. Rebooted voters must serve if half of
the other sites are reachable and informed. The seeds use the same rule.

This is conservative where only part of another site is informed: the oracle then accepts both outcomes.

## Findings

| Minimized sequence | Result on the code before the recovery fixes |
| --- | --- |
| `move-site,REVERT-MOVE` | A second history, with every witness up |
| `REBOOT-AND-WIPE-CLUSTER` | Shards were created again |
| `cut-site,power-off-2,REBOOT-AND-WIPE-TWO` | Two empty voters elected a lagging one |
| `power-off-site,replace-remote-machines,RESTORE-SITE` | New witnesses confirmed a restore |
| `back-up-and-idle,RESTORE-SITE` | The remedy halted the idle shards |

Two more appeared after those fixes:

- `power-off-remote-site,WIPE-SITE` stalled the *other* site for good. A poll never asked a witness again once it had
  responded without a record, though its directory had come back since.
- Returning the latest directories one node at a time looked safer than all at once, and passed depth 2. In
  `cut-site,kill-0,REBOOT-AND-RESTORE-SITE` it loses sales silently: the first directory lags but reaches the witnesses, and
  the two old disks elect it. All at once can only halt a shard that has served on the old directories
  (`back-up-and-idle,isolate-2,RESTORE-SITE`), and one node's replaced directory repairs that.

## Wrong guesses

The first oracle counted a lagging voter as evidence of a loss because it knew more than the backup. It supplies what it
knows, and nobody reachable knows the rest, so that is the permitted loss.

## Large and grown sites

Neither [a halted witness](bug-halted-witness-confirms.md) nor [a promoted spare's watermark](bug-promoted-spare-watermark.md) was reachable: no action restored two sites or rebooted only some nodes,
and no site had more than eight. There are now two such disasters, and layouts with nine nodes, three sites and added shards. Each oversell's failpoint makes one sequence a violation.

All 7,077 sequences of depth 2, and 8,000 random ones of depths 5 and 6, found no detectable loss. They reported these:

| Minimized sequence, layout | Cause | Decision |
| --- | --- | --- |
| `isolate-2,REBOOT-AND-WIPE-CLUSTER`, `4+1,3`, and five like it | A lagging directory halts in the remedy, which outdates its records of a stopped site | The oracle permits a vouch if such a replica has halted |
| `power-off-remote-site,REBOOT-AND-WIPE-TWO,drain-1`, `9,3`, and two like it | [The known stall](bug-stalls-at-depth-three.md#the-remedy-outdated-current-records). The drain hid from the oracle that the node had caught up | Oracle corrected |
| `drain-1,REBOOT-AND-WIPE-CLUSTER`, `3+3,3` | The oracle counted added nodes as initial ones | Oracle corrected |
| `move-site,add-spare,REVERT-MOVE`, `9` | The oracle expected the tenth node to know of the loss, but it gets no reports | A permitted loss |
| `power-off-2,reboot-0,drain-0,REBOOT-AND-RESTORE-THREE,restart-site`, `9` | See below | A known stall |

**A wrong guess.** The first stall looked needless without a reboot, since the record's watermark matches. But a former machine's stale watermark matches too, and only the halt reveals that disk.

**The known stall.** Two restored directories catch up with shard 1 before shard 0 halts on them. After a restart, that halt holds shard 1 back. The remedy then returns two directories that are behind their watermarks,
and the first cannot catch up before the second returns. The removed directories may have committed without the third voter, so serving could lose data.
The release before these changes stalls too. `TestKnownBugRemedyAfterARestartLeavesTwoOldDisks` is expected to fail.

## A lagging disk in the remedy

In `isolate-2,restore-1,RESTORE-SITE`, node 2's latest directory returns before the most recent one, and halts. That marked it as old, beside node 1, so the shard refused even a vouch.

The first idea was that a halt should not mark a disk that matches its watermark. But the wrong directories have told it of a later run by then, exactly as they would a former machine, and only the mark
keeps two such disks from electing a lagging log. So the mark stays, but as "may be old", which permits a vouch: where a watermark exists, the start has already marked each disk that is behind it.

1,600 random sequences of depth 4 on four layouts then had six more stalls of that kind, all after a reboot. In three, such as `power-off-2,wipe-0,REBOOT-AND-WIPE-TWO`, the disk halted beside two empty ones.
Those explain the halt, so it now gets the weaker mark too. In the other three it halted beside restored disks, and nothing tells it from them (`TestKnownBugRemedyMarksALaggingDiskBesideAnOldOne`).
The weaker mark would end those stalls too, but a vouch in the middle of a remedy would then be accepted for a restored disk. A recovery is slower, and safe.

## Attempts at the two stalls of the remedy

Each attempt ended its stall, broke a safety test, and was dropped.

**The weaker mark for every halt.** `TestKnownBugRemedyMarksALaggingDiskBesideAnOldOne` then passes, and so does `-layouts 4 -short-steps -sequence power-off-2,wipe-1,REBOOT-AND-RESTORE-THREE`. No test of vouches or remedies objected,
so `TestVouchInTheMiddleOfARemedyIsRefused` is new. It loses an acknowledged grant with that change.

| Correct execution | Faulty execution |
| --- | --- |
| A has every commit, B is old, and C lags behind a witnessed commit. After the reboot, B and C halt on their latest directories. A's returns | B and C commit a grant that neither A nor a witness learns of. After the reboot, they halt on backups from before the witnessed commit. A's latest directory returns |

C's lagging directory has the bytes of such a backup, and the reboot has erased its watermark. The order of the starts is no evidence, since machines boot in any order. So no rule can accept the vouch in only the first.
Whoever sees a site half way through its remedy is the most likely to vouch, and a recovery with its settlement is safe in both.

**No wait for a halted neighbour.** With the failpoint `halted_neighbor_ignored`, the first returned directory catches up, and `TestKnownBugRemedyAfterARestartLeavesTwoOldDisks` passes. But restored directories then sell beside
a halted shard, in `TestRemedyForAHaltedShardKeepsTheOtherShards`. Nor can the two returned directories serve without catching up: the replaced ones were a quorum, and a grant that only they committed changes no other disk.
