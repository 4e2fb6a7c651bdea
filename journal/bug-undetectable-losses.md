# Losses that no node can notice

A model that analysed the known losses gave these arguments, and the model that wrote the recovery rules checked them. Each row has two executions in which every node sees the same.
The first must keep selling. The first five have expected failures in `internal/testing/sim/recovery_known_bugs_test.go`.

| Case | Correct execution | Faulty execution |
| --- | --- | --- |
| Restored volumes | The site is cut off, sells nothing, and loses power | It is cut off, sells, and its volumes are rolled back. With healthy links, the cut is the second before the next report |
| A restored volume beside an empty disk, which random fault sequences found | Voter 2 is cut off, nothing sells, 0 reboots, and 1 loses its disk | 0 and 1 sell first, and the volume of 0 is rolled back |
| A reverted move without witnesses: three nodes in all, or `replicas = 1` during a cut | The processes restart, or the machines reboot | The nodes move [all at once](bug-former-machines-without-witnesses.md), sell on other machines, and return to the first ones |
| A [reverted move after a vouch](bug-reverted-move-after-a-vouch.md), between machines [with the same id](bug-vouch-after-a-move.md), while no witness that saw it responds | Voter 1 is down, 2 fails, and the processes of 0 and 1 start | Before 2 fails, 0 moves, gets a vouch, and sells with 2. It returns to its first machine, which has not rebooted |
| A memory snapshot, or a `--watermark-dir` that is rolled back with its volume | A voter pauses or restarts, and nothing commits | It acknowledges a grant that the third voter lacks, is rolled back, and the leader stops |
| A vouch after two dead machines | Two voters die before a grant | They commit it without the third, and die |
| A destroyed site | It is destroyed before a sale, or is only cut off | It is destroyed after the sale |

[Restored files](bug-restored-files.md) were in the first row, and are now noticed. What else was considered:

| Idea | Why not |
| --- | --- |
| [Every power loss waits for a vouch](bug-restored-witnesses-outvote-an-intact-one.md) | A site on intact disks must resume without an operator |
| Each commit waits for a remote witness | A cut-off site must keep selling |
| An idle leader commits every few seconds | It exposes only copies that precede the cut by that long, and no idle cluster would stop writing |
| A record of a clean stop | Neither execution has one |
| Polling again after a jump of the wall clock | With the proof kept, no voter can contradict the run id and the watermark. A jump now [ends the proof](bug-memory-snapshot.md), if the clocks show one in time |
| A vouch freezes the shard's units until the operator enters the true count | It avoids the oversell but not the loss, and is a new procedure |
| [Shipping record logs to another site](off-site-copy.md) | It was built later, and still loses the last outcomes, unless each commit waits for it |

**Tests**, in the order of the cases: `TestAssumptionVolumeRestoreAfterACut`, `TestAssumptionVolumeRestoreBesideAWipedAndALaggingVoter`,
`TestAssumptionRevertedMoveOfASiteWithoutWitnesses`, `TestAssumptionRevertedMoveAfterAVouch`, `TestAssumptionMemorySnapshotBesideALaggingVoter`,
and for the last two, which now end in a [recovery](bug-necessary-stalls.md#destroyed-machines), `TestVouchCountsNoEmptyDisk` and `TestSiteThatWasCutOffIsRecoveredAndSettled`.
