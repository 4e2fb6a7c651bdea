# In a cluster of one site, the records of drained nodes confirm nothing (open)

**Found by** the simulator: seed 4000517 of variant `hosts`, and seed 4001313 of variant `big`. Both fail at 6c263ef.

**How it showed.** A shard's voters had lost their proofs, and it stalled with all three running. No data was lost.
In the first seed every node was up. In the second, the shard waited for one dead witness in a site of 17 nodes.

**Cause.** `selectIndependentWitnesses` omits drained nodes, and only a remote witness [passes its record on](bug-drained-witnesses.md).
A local drain therefore removes a record from the read quorum, and only a leader can write another.

- 4000517: node 0 had a record, and was drained while the shard was down. Nodes 5 to 7 were new and had none. Node 2 was rolled back to a disk
  from its time as a voter. Voters get no reports, and a log that is marked as old counts as no record.
- 4001313: drains made nodes 11, 13 and 14 witnesses, and no leader reported to them. Three of seven witnesses responded with a record.
  That is no majority, so all had to respond, and node 7 was dead. The drained nodes 6 and 8 responded with records too.

**Two fixes were tried, and both lose grants.** Each ended its stall, but a faulty execution leaves the running nodes with the same disks.

| Attempt | Correct execution | Faulty execution | Test that lost the sale |
| --- | --- | --- | --- |
| Once all undrained witnesses have responded, a drained node supplies the one record | Witness 4 is drained, a spare is added while the voters reboot, and former voter 2 is rolled back | Witness 4 is switched off and drained, and the spare records a sale. The site is restored from before that, so the spare is empty, and node 4 starts | `TestDrainedNodeConfirmsNoRestoredVoters` |
| A drained local witness passes its record to a successor | The voters lose power, witnesses 3 and 4 are drained, and 5 stops | 3 and 4 are drained, and all five witnesses record a sale. All nodes but 5, which is down, are restored from before the drains | That one, and `TestDrainedLocalWitnessesCompleteNoMajority`, where node 5 halts the shard today |

A remote witness can pass its record on, because a restore of the shard's site does not undo that. A local one is restored with the voters, and would pass the old record on again.

**The oracle** permits these two stalls, in a cluster of one site:

- A witness that was rolled back without a reboot, to a disk from before the shard's last commit, counts as having no record until its next contact.
- Drains have selected new witnesses since the shard's last contact, a witness is down, and the others with a record are no majority. Seed 5003287 was such a case too.

**Tests.** `TestKnownBugOnlyRecordIsOnADrainedNode` and `TestKnownBugDrainedLocalWitnessesPassNoRecordOn` show the stalls. A vouch ends them, and so does an undrain
(`TestUndrainEndsTheStallAfterLocalWitnessesWereDrained`).

Seed 6004746 fails with the same status: two voters had rebooted, and the only undrained witness was new. The oracle does not permit that stall, and was not widened for it.

**The promise check's `random-single-site` reaches this stall with seeds 2 and 4.** In both, one of a shard's two witnesses is drained, the other is restored or wiped, and all voters restart or reboot.
A third attempt counted a drained node's record once every undrained witness had responded, and both seeds passed. Limiting that to a node that was never switched off does not help: in `TestDrainedNodeThatNeverStoppedConfirmsNoRestoredVoters` it is
only paused during its drain and a sale, as in seed 4, and the attempt loses that sale. Nothing that the voters save can tell the two apart, since they are rolled back, and the shard must sell while a drained node is unreachable.
So every rule that resumes there loses a grant in an execution in which the shard stops today. The check is unchanged, and those seeds still fail.
