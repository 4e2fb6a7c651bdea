# Retiring a silent witness

## Problem

[Waiting for every witness](bug-restored-witnesses-outvote-an-intact-one.md) ended four losses, and made one dead node anywhere a threat to every site. On real processes, with three sites of three nodes,
a site that lost power 35 s after another site's node had died still granted nothing 15 s after its start, and a request for 8,000 of 9,000 units got `503`. Only a person could end that.
Among 200 nodes some node is usually dead. The tests that had shown the stall were changed to drain that node, or to restart processes instead of machines.

## What any fix costs

That entry has a proof that no record of an absence is free. The volumes are saved while a witness is dead. The witness returns during a cut, alone records a sale, and stops again, and the voters are rolled back.
Every running node sees what it would after a power loss beside a dead witness. So one of the two must give way.
The loss needs a forbidden restore, a snapshot from within the absence, no other node with a later record, and a second absence at the restore. The stall needs one dead node and a power loss. The stall was the wrong choice.

## Options

| Option | Result |
| --- | --- |
| Witnesses only contradict, and need no record (the failpoint `empty_witness_counted`) | All 2,308 fault sequences of depth 2 on two layouts passed, and four known stalls ended, but 14 directed scenarios lost commits |
| A poll gives up on a witness after a timeout | It cannot tell a witness that died with the restore from one that has long been dead, and loses what that witness knows (`bug_poll_timeout_retires`) |
| The witnesses, or the voters outside their log, record the absence | By argument: it needs its own ordering across leaders, and its own way to reach a lagging voter. A readmission that is no commit does not halt earlier disks (`bug_readmission_is_no_commit`) |
| A row of the shard | By argument: the commit index lags on disk, so a poll would have to read unapplied batches |
| Retire a witness only while most others respond | By argument: two dead nodes of three would still stop a site. [The review](#review) added that one must respond |
| **A membership change with the same members** | Chosen. A membership is already ordered, synced when it is applied, spread by polls and reported to witnesses, and polls already read the pending ones |

The rule is 19 of [recovery](../spec/recovery.md), and `retirement.pml` is its model, with 12 seeded bugs. It uses the timeout after which a voter is replaced, so that seeds and fault sequences, which shorten that, exercise it too.
A retired witness still gets reports and polls, and has a second to contradict. Retirement only removes its right to be waited for.

Reports cannot detect every silence, since a poll also waits for nodes that get none. A poll request as the probe would have made those nodes witnesses, because a leader responds to an unknown record with a report.
So a leader pings each node that a poll may wait for, every 7.5 s, and about once a second without a response. With five sites of 40 nodes that is 37 nodes, or five pings a second for each leader, by calculation.

## A wrong guess

The first version also left a retired witness out of the read quorum if it responded without a record, since it then has no evidence. `TestWipedInitialVoterDoesNotEchoTheVotersAsTheirWitness` lost a write,
and two tests of necessary stalls resumed: such a witness may have been readmitted, and have lost the record since. It is now skipped only while it does not respond (`responding_retired_witness_skipped`).

The first version also assumed that half of the timeout holds eight pings. With a simulated timeout of 537 ms and round trips of 150 ms, the first pong came too late, and idle leaders retired and readmitted live nodes for ever (`TestLossSeeds`, seed 76).
A retirement now counts its eight unanswered pings.

## Tests

`TestLongAbsentWitnessCanHoldTheOnlyRecord` was the proof above, and is now the expected failure `TestAssumptionRetiredWitnessHoldsTheOnlyRecord`. Four tests bound that loss: the witness is readmitted before the snapshot, or
its readmission is on another witness's record, or it responds to the poll, or it returns later and halts the shard. The stall oracle permits no wait for a node that has been stopped throughout one timeout of a fault-free leader (`absence.go`).
The loss oracle of the fault sequences omits a local witness that is retired on the restored disks and unreachable at the restore.

Seed 475 of the `mixed` variant then reported a stall that looked like a fault of retirement. It was an older gap of the stall oracle, which omitted the witnesses in a site that was added to a cluster of several sites.
Rule 17 waits for them, and that witness's disk had hung less than a second after the voter's power loss. `TestRebootWaitsForTheWitnessOfAnAddedSite` now requires that the oracle and the shard agree in both directions.
A second model traced that seed on its own, reached the same cause, and found that the oracle now requires the nodes that `selectLateWitnesses` and the manual name.

## Review

This review is model-labelled, by a model that did not write the change.

**The replaced test cannot pass beside any rule that resumes.** Take two histories in which a witness has been dead for a minute, and the volumes are saved. In the first, the voters lose power at that instant.
In the second, a cut begins, the witness returns on their side, they sell, all four stop, and the voters are rolled back. The voters start on the same bytes. Every other running node has received the same messages, since the cut hid all that differs.
So a rule decides alike in both, and the first must resume. It could only keep the second from happening:

| Rule | Why the test still fails |
| --- | --- |
| Readmit a witness before it gets a report | It is so in effect, but the rollback undoes the readmission too |
| Readmit it only once another witness has saved that step | It then gets no record during the cut, and the same sale is lost without any |
| Stop selling while a retired witness responds during a cut | A node's return would stop a site that sells without it, and the test requires the sale |
| Choose a replacement witness | The cut hides the sale from that one too |
| Retire only while three remote witnesses remain | It passes on the test's layout only because that layout then never resumes. The loss moves to three sites |

The earlier release also lost that sale if the witness stayed dead throughout the cut (`TestAssumptionVolumeRestoreAfterACut`).

**The first version lost more than that proof requires.** A site that was cut off for 15 s retired all of its remote witnesses, so its snapshots from that time needed none. On real processes, with two sites:
a cut of 18 s, a snapshot, the heal, a sale of all 90 units that every witness recorded, and a rollback during another cut. The site sold a 91st unit. Links fail several times a week, and every earlier release waited here.
The fault sequences would have accepted that at any depth, because their oracle excused whatever the disks had retired.

**So a node of another site is now retired only while a witness in another site responds** (`isolated_leader_retires_witnesses`). One is therefore always awaited, and a sale that has reached every live witness is lost by a retirement only if the others are rolled back too.
That witness must respond in the last quarter of the silence. Pings have different phases, so with a margin of an eighth, a cut still retired two of three witnesses (`TestCutRetiresNoRemoteWitnessAtAnyPingPhase`).
The oracle now excuses no remote witness. With that, `cut-site,wait,back-up,heal,cut-site,REBOOT-AND-RESTORE-SITE` fails under the failpoint.

The cost is a stall that every release has had: a site that loses power while it reaches no remote witness waits for one, or for a vouch. In a cluster of two sites that includes the other site's destruction, until its recovery.
That looks like the rollback above, and a stall is better than an oversell. The case "the only other site" of `TestPowerLossDoesNotWaitForLongDeadNodes` became "all but one remote node".

One added site is exempt. Its witnesses are in no read quorum, so the first site resumed without them before rule 17, and a site can be in the configuration for days before it starts.
`TestAssumptionOnlyAddedSiteIsRetiredOnSnapshots` is the loss that this leaves.

On real processes, a site also served 0.1 to 1.6 s after each of 18 power losses that followed a voter swap, a drain, an added site, another site's recovery, a wiped witness or the upgrade, most of them beside dead nodes.
Under the promise check's load on three idle cores, it took 1.4, 1.6 and 1.7 s. The 2,625 sequences of depth 2 on the layouts `3,3` and `3,3,3` have no violation.
Of 1,800 random ones of depth 6, none has an unpermitted loss, and 13 stall in the two known ways: a returned directory that lags, or a single site without records. Of their 12 minimal forms, 11 also stall under `witness_not_retired` or on the earlier release.

## Second review

This review is model-labelled too, by a third model. It covers the first review's changes, with one mutation at a time of the monitor or an oracle.

| Change | Verdict | Mutation, and the test that catches it |
| --- | --- | --- |
| `7b18ec17`: "the only other site" became "all but one remote node" | Necessary, since a power loss beside that dead site equals a rollback to a snapshot from a cut. But the removed case was left without a test. `TestKnownBugPowerLossBesideTheOnlyOtherSiteLongDead` now has the stall, and `TestWaitForTheOnlyOtherSiteEndsAtItsReturn` its end | No responding witness required: five tests. A margin of a quarter of the timeout instead of three: `TestCutRetiresNoRemoteWitnessAtAnyPingPhase` |
| `7b18ec17`: the stall oracle permits that wait | As strict as the rule. One remote witness in contact ends the excuse | No remote node is retired, or the oracle asks for two witnesses in contact: `TestPowerLossDoesNotWaitForLongDeadNodes` |
| `0e707404`: eight unanswered pings | Sound. It only delays a retirement, and loosened no test | The count is ignored, or never reset: `TestRespondingNodesAreNeverRetired`. 16 pings: `TestPowerLossDoesNotWaitForLongDeadNodes` |
| `6a170944`: a read of an order whose release a settlement undid is not checked | **Too loose.** It also excused the undoing of an acknowledged release, if the order had another unanswered one, and covered refused orders. Now only a granted order is excused, and only until a response shows it empty | A settlement without an acknowledged release whose units were sold again: `TestHistoryCheckPermitsUndoingOnlyAnUnansweredRelease`, which fails with the oracle of that commit, and also without any excuse |

**Retirement adds one kind of loss.** The voters are rolled back to snapshots that look like a power loss, those list a witness as retired, that witness is unreachable again, and no reachable node has a later record.
It has three forms. Each has an expected failure, and none loses the sale under `witness_not_retired`.

| Why no other witness has a later record | Test |
| --- | --- |
| A cut hid the witness's return and the sale from them | `TestAssumptionRetiredWitnessHoldsTheOnlyRecord` |
| They are rolled back too, or the shard has no other, as with four nodes. This needs no cut | `TestAssumptionRetiredWitnessIsTheOnlyNodeNotRolledBack` |
| They are all in the only added site, which was cut off at the snapshot and is again | `TestAssumptionOnlyAddedSiteIsRetiredOnSnapshots` |

In each, the running nodes have the same disks and messages as after a power loss from which they must resume. Only the third is a choice: without the exemption in `listReferenceWitnesses`,
such a first site would wait as in any cluster of two sites, and the last step of `TestAddedSiteRevealsARestoreOfTheFirstSite` would stall. It was kept, because that stall is a regression of rule 17 too.

The runbook said that a site which was cut off needs one witness in another site after a power loss. It needs all that it had not retired before the cut.

## Results

| Check | Result |
| --- | --- |
| The reproduction above | Every shard grants, and so does the request for 8,000 units |
| From the start of the processes to a leader, in three reboots of an idle site | 1.1 to 1.4 s, of which 1 s is the wait for a contradiction. That wait was kept, since it alone catches a rollback beside a retired witness that runs |
| The same until the promise check's load is served, in five runs that shared four cores | 1.5 to 2.4 s. Two runs exceeded the documented 2 s |
| All 7,077 fault sequences of depth 2 on six layouts, and 400 seeds | No violation |
| 800 random sequences of depth 6 | 42 permitted losses, as before the change. Six stalls, against four: the two others also occur under `witness_not_retired` |

## What it leaves

- A witness that fails within 15 s before the power loss, or during it, is never retired, because the shard has no leader. That is the case which the wait exists for.
- A dead voter that no spare has replaced [still stops a rebooted shard](bug-reboot-beside-an-absent-voter.md).
- A swap of voters still needs a majority of all local or remote witnesses. Former voters on disks from before a retirement count those witnesses in their read quorum, so the write quorum must too.
- [Outdated records](bug-lagging-witness-is-outdated.md) still need a vouch. Those witnesses respond, so none is retired.
