# Stalls on intact disks

Models that tested the running system reported these. The first two have expected failures in `internal/testing/sim/recovery_known_bugs_test.go`.

## A reboot while another voter is down

Voter 1 reboots intact while 2 is down. Or 0 was paused, 1 and 2 committed, 2 stopped, and 1 was restored from a volume snapshot. Voters 0 and 1 see the same,
and the second execution has only one old disk, so it must lose nothing. Two reboots during a cut are the [restored volumes](bug-undetectable-losses.md), and end at the heal.
`TestKnownBugRebootWhileAVoterIsDown` and `TestKnownBugTwoRebootsDuringACut` show them.

If voter 2 has long been down, 0 and 1 could record that it is absent. [Fences](bug-reboot-beside-an-absent-voter.md) did that, lost grants, and were reverted.

Committing the absence instead moves the stall, by argument only. Voter 1 may skip voter 2 only if 2 can have helped to commit nothing, so until 2 has rejoined, every commit needs both 0 and 1.
If 1 then dies and 2 returns with its proof, two intact voters wait, where today they serve. Letting 2 rejoin through the witnesses avoids that, but 1 must then read them after each
reboot. That fails during a cut, and in a cluster of three nodes, and it lets one restored witness beside one restored voter lose data.

A third option needs no new rule: demote the absent voter to a learner. It has the same cost, and a higher one. If 1 then loses its disk, the two voters have one log, so the shard
needs a recovery and a settlement. Today it resumes once 2 returns. A site with a spare has none of this, since it replaces the absent voter after 15 s.

## A second failure during a replacement

A spare replaces a dead voter, and a second voter fails during the joint membership. Two of the three new voters run, but only one of the old.

The leader used to leave the joint membership at its next tick, up to 100 ms later. It now does so as soon as it has applied it and the witnesses have saved it, which the model already allows.
`TestJointMembershipEndsWithinOneCommit` stops the second voter 15 ms after the promotion. The status of the stalled shard listed no witnesses; it now names both sets of voters.

Before the joint entry commits, two failed voters look like a partitioned majority. Afterwards the new voters could continue, if a replica applied the leaving entry when it appends it.
That departs from the Raft library and needs a new model, so the window of one commit remains (`TestKnownBugSecondFailureDuringAJointMembership`).

No protocol can close it. Until the second voter has acknowledged some message of the swap, it and the first may be a cut-off majority that still sells. So a failure before that message stops the shard, and a rule can only move that instant by one commit.

On real processes, a script that kills the second voter as soon as the promotion is logged usually misses that window. On a saturated machine it hit it, and the shard stalled.

## A replacement beside stopped witnesses

A model that tested the core killed two witnesses and then a voter, in a single site of seven nodes. The joint membership never ended, and the next reboot stopped the shard. The documents said that it lasts milliseconds.

Only two of four witnesses can save it. If the leader left it anyway, the former voters could start on old disks, and the witnesses that had been down would confirm them:
`bug_minority_of_witnesses` in `spec/membership.pml` forms a second group. Running nodes cannot stand in, because former voters know only the witnesses of the configuration.
Exactly half would still meet every read quorum of four. But after the drain of one of those two, the two that had been down are a read quorum of the remaining three, where a majority tolerates one drain. So that was not built.

A drain removes the dead witnesses from that set (`TestDrainOfStoppedWitnessesEndsAReplacement`). `TestKnownBugReplacementWaitsForStoppedWitnesses` shows the stall.

## The only witness has a damaged WAL

A site of four nodes is the whole cluster, and all processes restart. The voters match their watermarks, and the fourth node finds its WAL damaged. Or the voters sold on other machines and returned to
the first ones, and the damaged blocks held the only reports of that. Every node sees the same, and the second execution is one mistake and one damaged disk, so it must lose nothing. A wiped witness is the same case.
`TestWitnessWithADamagedWALConfirmsNothingUntilTheNextReport` requires the stall, and that a vouch ends it.

## Drained voters without their successors

Two voters are drained during a power loss, and the spares stay down. Or they were drained and replaced during a cut, the spares sold, and the voters start on snapshots. The running nodes see the same, and the second
execution [lost grants](bug-former-voters-after-a-cut.md).

## Destroyed machines

Two of a shard's machines, or a whole site, are destroyed. Or they are only cut off, and keep selling their rights, as they must. Every other node sees the same for any length of time, so a reclamation by a timeout
oversells in the second execution. Only an operator can know which it is, and says so by a [settlement](settlement.md).

A deletion or a close must stop every shard that may sell, an added shard must be known to each one that proves `sold_out`, a removed node may be the shard's witness, and a silent node may run the old release.
So these wait too. The runbook's test `TestTwoDeadMachinesAfterAnAttemptToRemoveThem` shows the refused removal and the recovery.

## A stopped broker of a sold-out pool

A pool is sold out, and its broker in a site loses its quorum or is cut off. Or the broker, once its lease to the other shards has ended, applies and acknowledges a release, and then becomes unreachable.
The other shards see the same, and in the second execution the pool has a free unit. `sold_out` would be false there, so both get `503 rights_unreachable`.

A lease without an end would allow the refusal, but no release could then finish during a cut. `TestKnownBugSoldOutPoolRefusesBesideStoppedBroker` shows the `503`.
