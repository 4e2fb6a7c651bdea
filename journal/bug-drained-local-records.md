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

**Not fixed.** No fix was tried: each changes a recovery rule, and the models cover neither drains nor the choice of successors.
The oracle is unchanged, so other seeds can fail in this way.

**The fix to try**, after the model has drains:

1. Extend `planSuccessions` to local witnesses, for the second seed. Their selection includes voters and drained nodes, so the pairing
   must omit both, and must still count no record twice.
2. The first seed has no successor. Once all undrained witnesses have responded, let a drained node that still gets reports supply the one record
   that `hasReadQuorum` needs. The risk is a drained node that was switched off: its old record would confirm restored voters, which today wait.

**Tests.** `TestKnownBugOnlyRecordIsOnADrainedNode` and `TestKnownBugDrainedLocalWitnessesPassNoRecordOn`. In both scenarios the shard commits
if the drains are left out, or after a vouch.
