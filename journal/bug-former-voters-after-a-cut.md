# Former voters on restored volumes formed a second group

**Found by** the `reach_loss_` variants of the membership model, and then shown in the simulator.

**How it showed.** A cut-off site moved a shard to three spares, sold and lost power. The drained founders started on earlier volumes after the heal, and the grant was `404`.

**Cause.** During a cut only local witnesses learn of a replacement, but a poll required only the remote ones.

**Fix.** The configuration is evidence too. If most voters are drained, they also wait for most of the site's undrained witnesses. The rule only prolongs a wait, so the models' safety results stand.

**Cost.** If two drained voters restart together before their replacement, while half of the site's other nodes are down, the shard waits for those or a vouch. The simulator's oracle permits that stall.

**Test.** `TestDrainedVotersOnRestoredVolumesWaitForTheirSuccessors`.

**The same without a drain.** Voters that were replaced because they were down leave no trace in the configuration. A model showed that on real processes: 91 of 90 units were sold while the two spares were down.
It had been filed as undetectable, since a power loss with dead spares looks the same. Voters without proof now [wait for every undrained witness](bug-restored-witnesses-outvote-an-intact-one.md),
and for the site's added nodes, which are the first replacements and in a site of eight or more are no witnesses. A majority of the local witnesses, as first proposed, can be restored with the voters.
The cost is that a power loss waits for a dead spare until it is drained. `TestRestoredFormerVotersWaitForTheirReplacements` fails under `unresponsive_spare_skipped`.

The first fix still matters for former machines that have their watermarks, so its failpoint now has `TestDrainedVotersOnFormerMachinesWaitForTheirSuccessors`.
