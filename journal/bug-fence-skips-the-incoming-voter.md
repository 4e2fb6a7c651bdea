# A fence skipped the incoming voter of a swap, and lost a grant

**Found by** a model that reviewed [fences](bug-reboot-beside-an-absent-voter.md), by reading, and then on real processes. No release had it, and fences have since been reverted.

**Symptom.** Two stopped witnesses keep the swap of the paused voter 2 for voter 3 joint. The network separates voter 0 and the arbiter from the rest, and 2 resumes. Voter 3 leads, and grants.
Then 2 and 3 stop, and 1 starts on a volume snapshot. Voters 0 and 1 served, and the grant read `404`. The release waits for 2 and 3.

**Cause.** A fence stops only the messages between its owner and the fenced voter. The incoming voter can lead both, so a quorum need not include the holder. The model had three voters.

**Fix.** The owner's next run skips only the fenced voter: every other polled voter must respond with proof. A leader has synced whatever it commits.

**Cost.** During a swap, a reboot beside an absent voter also waits for the incoming one, as in the release.

**Test.** `TestRestoreDuringASwapWaitsForTheAbsentVoters`.
