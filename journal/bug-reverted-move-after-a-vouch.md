# A move that was reverted after a vouch lost a grant

**Found by** simulator seed 104545.

**Symptom.** Voter 1 was down. Voter 0 moved to a new machine, got a vouch, and sold with voter 2. Then 2 failed, and 0 returned to its former machine, which had not rebooted.
Voters 0 and 1 both matched their watermarks, and elected a leader without the grant.

**Cause.** A stale watermark is harmless only because every other voter has synced the later run. The vouch skips one.

**A wrong conclusion.** The seed had no witnesses, so the case was first filed as undetectable, and the injector excluded it in every layout. A model review then lost a grant in sites of 4,
and of 3 + 3 + 3 nodes. Their witnesses had responded to the moved node's poll, but saved only commit points, and the first report after the vouch had not arrived.

**Fix.** The witnesses save the run in place of the skipped voter. Such a vouch takes effect once all have synced it, or after a second, and every later response carries it.
The former machine then loses its proof by the existing rule for later runs. It waits for voter 2, and does not halt.

| Alternative | Why not |
| --- | --- |
| Witnesses save the run of every poll | A start on an unmounted directory would void the proofs of the right ones |
| The first leader after a vouch serves only once witnesses have its term | The leader may be the other voter, which knows of no vouch. The former machine would halt, and mark two disks |
| The vouch needs a quorum of witnesses | A reboot beside a dead voter during a cut would have no remedy |

The first version dropped a vouch whose conditions failed at the end of that wait. In seed 202047 the other voters had resumed and committed meanwhile, so the evidence was ahead of their last responses.
A vouch now stays pending for another second.

**Cost.** Up to a second per vouch while a witness is down, and one run per vouched member in each witness's record.

**What remains is [undetectable](bug-undetectable-losses.md):** no witness that saw the vouch or a later report responds. `TestRevertedMoveWithoutAReachableWitnessEqualsARestart` runs it beside a plain
restart, which must resume. The reachable nodes have the same files and watermarks in both, byte for byte. The injector reboots the former machine only if no witness has stayed in contact since the vouch, or the node has another fault.
Otherwise it suspends further faults for 1.5 s.

**Tests.** `TestWitnessesRevealAMoveThatIsRevertedAfterAVouch` and `TestVouchWaitsUntilAWitnessHasSyncedTheRun` fail under `vouched_run_not_witnessed`. `spec/vouch.pml` is the model.
