# A waiting voter forgot a commit that it had heard of

**Found by** a model that reviewed the fault sequences listed as "known to fail". The docs called `isolate-2,reboot-0,restore-0,REBOOT-AND-WIPE-TWO` an undetectable loss.

**Symptom.** In a cluster of three nodes, voter 2 misses ten grants. Voter 0 reboots on a volume snapshot, and waits for voter 2. Voter 1 then loses its disk, and voter 0 restarts.
On real processes of `121a5fa5` and `5efa7561` the shard resumed, and all ten grants got `404`. In the sequence, the runbook's remedy caused that election.

**Cause.** Voter 1 had told voter 0 of the commit in every poll response. A replica synced such evidence only when it halted, and this poll could neither end nor halt.

**Fix.** At each election timeout, a polling replica syncs the latest commit that its log lacks, and its next start reads it. The ten reads now get `503` from a halted shard, and `200` if voter 1 keeps its disk.
The commit is the `Displaced` point of the node's witness record, which contradicts a disk but confirms none. `121a5fa5` has that field, and ignores it at a start, so no gate is needed.

| Rejected | Why |
| --- | --- |
| The record's own evidence, as at a halt | It fixed the sequence too. But a removed voter saves its final state only if it has no record, so it would keep the older one |
| A sync at each poll response | Every reboot beside a serving leader would write it, although that poll ends within milliseconds |

**Cost.** A small WAL record, at most once per tick while a poll is stuck beside later commits.

**Not covered.** A poller that stops before its first election timeout, after about 0.4 s, and one that never reaches the voter with the commit. The latter is [undetectable](bug-undetectable-losses.md).
The model `poller` has the rule, and reaches the first of these losses. The exhaustive fault sequences run with it too.
Of 750 random sequences of depth 5, two end in a known stall after the remedy with the rule, and three without it.

**Tests.** `TestPollerKeepsALearnedCommitAcrossARestart` and `TestRemedyElectsNoDiskThatKnewOfALaterCommit` both fail under `missing_commit_not_saved`.

A second model reviewed this by reading and in the simulator, and found no fault. The saved commit stays on a voter, and contradicts nothing after a compaction.

A third model ran the five variants of `poller`, with the documented results. It did not run the rule on real processes.
