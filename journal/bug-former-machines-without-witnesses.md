# Three nodes that returned to their former machines oversold

**Found by** a model that tested operator procedures on real processes. The known issues listed it only for machines that never rebooted.

**Symptom.** A cluster of three nodes moved with `node replace`, one node at a time, and sold. It then started on the former directories, and sold 200 of 100 units.

**Cause.** It has no witness. The last node's former disk knew later runs of the other two, but a run id alone proves nothing: a poll carries it before it is synced, and from an unmounted directory too.

**Fix.** In a shard without witnesses, the table of runs also holds each member's last run that has caught up and synced its id. A disk on which only earlier runs have ended a poll has been left, and is
[marked](bug-damaged-disks-counted-as-logs.md). The first two former disks are, so the shard waits. A mark only prolongs a wait, so the models' safety results stand.
The first version let an empty replica pass such a run on from another incarnation, which `TestReplicaOfAnotherIncarnationStaysApart` found.
It also counted runs that had only begun, so restarts of a former machine hid the evidence, as a model that reviewed it showed.
And the evidence waited for heartbeats, up to 0.2 s after the node was ready. It is now sent at once, though readiness does not wait for the peers to sync it.

**Cost.** Up to 9 bytes per member in each message between replicas, and one WAL record per replica after each recovery.

**Open.** If all three directories move at once, or two do after the first, no former disk has that evidence of two members. See [undetectable losses](bug-undetectable-losses.md).

**Tests.** `TestFormerMachinesOfASequentialMoveElectNoLeader` and `TestPeersLearnARecoveredRunAtOnce` fail without the fix.
