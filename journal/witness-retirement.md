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
| Retire a witness only while most others respond | By argument: a site could then not resume after its only other site was destroyed, which looks like a cut |
| **A membership change with the same members** | Chosen. A membership is already ordered, synced when it is applied, spread by polls and reported to witnesses, and polls already read the pending ones |

The rule is 19 of [recovery](../spec/recovery.md), and `retirement.pml` is its model, with 11 seeded bugs. It uses the timeout after which a voter is replaced, so that seeds and fault sequences, which shorten that, exercise it too.
A retired witness still gets reports and polls, and has a second to contradict. Retirement only removes its right to be waited for.

Reports cannot detect every silence, since a poll also waits for nodes that get none. A poll request as the probe would have made those nodes witnesses, because a leader responds to an unknown record with a report.
So a leader pings each node that a poll may wait for, every 7.5 s, and about once a second without a response. With five sites of 40 nodes that is 37 nodes, or five pings a second for each leader, by calculation.

## A wrong guess

The first version also left a retired witness out of the read quorum if it responded without a record, since it then has no evidence. `TestWipedInitialVoterDoesNotEchoTheVotersAsTheirWitness` lost a write,
and two tests of necessary stalls resumed: such a witness may have been readmitted, and have lost the record since. It is now skipped only while it does not respond (`responding_retired_witness_skipped`).

## Tests

`TestLongAbsentWitnessCanHoldTheOnlyRecord` was the proof above, and is now the expected failure `TestAssumptionRetiredWitnessHoldsTheOnlyRecord`. Four tests bound that loss: the witness is readmitted before the snapshot, or
its readmission is on another witness's record, or it responds to the poll, or it returns later and halts the shard. The stall oracle permits no wait for a node that has been stopped throughout one timeout of a fault-free leader (`absence.go`).
The loss oracle of the fault sequences omits a witness that is retired on the restored disks and unreachable at the restore.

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
