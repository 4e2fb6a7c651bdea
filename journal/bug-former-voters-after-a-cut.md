# Former voters on restored volumes formed a second group

**Found by** the `reach_loss_` variants of the membership model, and then shown in the simulator.

**How it showed.** A cut-off site moved a shard to three spares, sold and lost power. The drained founders started on earlier volumes after the heal, and the grant was `404`.

**Cause.** During a cut only local witnesses learn of a replacement, but a poll required only the remote ones.

**Fix.** The configuration is evidence too. If most voters are drained, they also wait for most of the site's undrained witnesses. The rule only prolongs a wait, so the models' safety results stand.

**Cost.** If two drained voters restart together before their replacement, while half of the site's other nodes are down, the shard waits for those or a vouch. The simulator's oracle permits that stall.

**Test.** `TestDrainedVotersOnRestoredVolumesWaitForTheirSuccessors` fails under `drained_voters_skip_local_witnesses`.

**Open.** Voters that were replaced because they were down leave no trace in the configuration (`TestAssumptionFormerVotersOnRestoredVolumesAfterACut`).

| Correct execution | Faulty execution |
| --- | --- |
| The site is cut off and loses power. Its voters start on intact disks, and its spares stay down | During the cut the spares replace two voters and sell. The former voters start on earlier volumes, and the spares stay down |

Every running node sees the same. Waiting for the spares would make each power loss with dead spares need an operator.
