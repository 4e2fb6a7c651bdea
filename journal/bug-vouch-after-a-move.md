# A vouch let a moved node's former machine resume

**Found by** a model that reproduced the recorded losses on real processes. Two earlier fixes, [for a skipped voter](bug-reverted-move-after-a-vouch.md) and [for three nodes](bug-former-machines-without-witnesses.md), had left it open.

**How it showed.** In a cluster of three nodes, one node moved with a copy of its directory while another was down, or all three moved at once. They got a vouch, sold out, and returned to their former machines. 91 of 90 units were sold.

**Cause.** A former machine keeps its directory and its watermark. Every poll tells the other voters of the new run, which voids that proof, but a vouch replaces the poll. It left a proven quorum that knew nothing of the move.

**Fix.** The former machines cannot tell this from a restart, but the new ones can see the move. A directory saves a digest of `/etc/machine-id` once its replicas have caught up. Under another id it refuses a vouch that skips a voter,
and one for a quorum of copies that no witness confirms (rule 18 of [recovery](../spec/recovery.md), `vouch_move.pml`).
Such a refusal was once rejected for leaving no remedy. It has two, which were both run on real processes: the skipped voter starts on an empty directory, or `cluster recover` takes the copies.

| Rejected | Why |
| --- | --- |
| Watermarks expire, and the vouch waits that long | Three former machines then look like a power loss, and resume all the same. Every long stop would also count as a reboot |
| Refusing every vouch for copies | It would also refuse files that were copied on their own machine, which has one watermark for both |
| A moved volume counts as a copy | A cluster whose intact volumes are attached to new machines would need an operator |

**What remains** is [undetectable](bug-undetectable-losses.md). Two voters that move at once with clones of their volumes need no vouch. The model showed that one copy beside one clone and an empty disk still gets one.
Machines with the same id or none, and a directory that this build has never run on, show no move. The simulator's machines have no id, so `TestAssumptionRevertedMoveAfterAVouch` shows that case.

**Cost.** One small file, which earlier builds ignore. If a whole cluster is copied to new machines and the originals are gone, it needs a recovery and a settlement instead of a vouch.

**Tests.** `TestVouchForAMovedDiskSkipsNoVoter` and `TestVouchForMovedCopiesNeedsAWitness` fail under `vouch_ignores_move`, with a second leader in a term.

The container image has no machine id, and the documented `docker run` at first mounted none. It now mounts the host's, which `TestContainers` checks.
