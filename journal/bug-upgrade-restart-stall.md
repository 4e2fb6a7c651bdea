# A restart before a shard's first report needed a vouch

**Found by** a model that tested the upgrade from format 1.

**How it showed.** A site that restarted before the other sites were up stalled with every node running: no witness had a record, and only a leader can give them one.

**Cause.** The exemption for a shard that has never reported was inferred from an empty run table, which the first start fills. The same inference exempted every wiped replica.

**Fix.** The fact is saved with the runs. It ends when a leader has seen records on a read quorum, and every envelope spreads its end, also to a wiped replica.
A new shard has the same exemption, so a power loss just after the bootstrap needs no operator.

**Cost.** One WAL record per replica, once. It shifted the simulator's random sequence, and showed three tests to depend on their seeds:

| Test | Without this change | Resolution |
| --- | --- | --- |
| `TestLastRunningShardOfASiteTransfersItsRights` | Failed on 9 of 660 seeds | A real defect in the choice of a fallback broker, now fixed; 660 of 660 pass |
| `TestLeadershipLeavesSlowNode`, stops of 300 ms | Passed 60 seeds; with the change, 59 | The node resumed between a follower's pre-vote and vote, and won again. Letting it wait instead left the shard without a leader for 560 ms. The test was loosened for that case, and restored after a review. Later changes have shifted its seed off the race, which remains |
| `TestSlownessCreatesNoPackets`, fast sites | Ratios of 1.20 to 1.31 on 8 seeds, against a limit of 1.25 | The baseline was a third as long as the window. With equal lengths and the same limit: 1.18 to 1.22, and up to 1.26 on later commits. Most probes leave in the first 4 s, so a lower priority and longer waits in slow sites changed nothing. Six leader queries a second instead of ten took the test's seed to 1.20; the margin is still thin |

**Tests.** `TestRestartsDuringTheUpgradeFromFormat1NeedNoVouch` and `TestPowerLossBeforeTheFirstReportNeedsNoVouch`.

## Two related waits

- A rebooted node polled with a new run id, and was killed before it had saved that. Its next process could draw a lower id, and lose its proof when a peer reported the
  higher one. An empty watermark slot now keeps the id (`TestRestartBeforeTheRunIsSavedDrawsALaterRun`). Writing it to the WAL first was tried, but converts a directory before any peer has responded.
- A round that replaced the target waited another second for the same stopped witness. Such rounds keep the first deadline.
