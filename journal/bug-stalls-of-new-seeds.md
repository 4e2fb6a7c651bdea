# Five seeds that stalled

About 0.5% of new seeds failed a check of progress: 31247, 30239, 30245 and 30091 at `2a274b0`, and 24771 at `5e9fa35`. None gave a wrong response.
With the changes below, seeds 40000 to 41999 passed in one run. Later, of seeds 100000 to 104999 on three successive builds, only
[104545](bug-reverted-move-after-a-vouch.md) failed.

## A voter without entries looked wiped (31247, 30239)

Two voters created a shard and committed, while the third was cut off or down. One of the two then lost its disk. The shard saw one log and two empty
disks, which is also what two lost disks look like, so it waited for a recovery after a single loss.

| Option | Result |
| --- | --- |
| Count an empty disk, as a vouch once did | Loses grants after two destroyed machines |
| Each voter syncs that it took part in the creation | Covers 30239. In 31247 the third voter had only responded to polls |
| Every voter writes the same first entry | Needs no field, but a late voter then needs a leader to catch up. Not built |
| **That record, and the first election waits until all voters have it** | Chosen. An empty disk of a shard with entries is then always a lost one |

The cost: a voter that stops during `cluster bootstrap` delays its shards until it returns. It already did if it stopped before its response to the poll.
The simulator's oracle follows both ways. It no longer expects a first election while a voter is down, and now expects an intact voter without entries to count.

An independent review kept the rule: seed 4297 of `860b801b`, which lacks it, stalls in the same way. The wait at first lasted until a voter's first entry, so the
failure of the first candidate could stop the two that had voted for it, and the oracle excused that. The wait and the excuse now end with the first term.

**Tests:** `internal/testing/sim/creation_test.go`, and `spec/creation.pml`.

Three failures were wrongly blamed on this rule, because it came just before them:

| Failure | Cause |
| --- | --- |
| Two tests of `cluster recover` onto other nodes | The split of package `shard` was rebased over the site recovery, and its moved function still took the voters of the first incarnation. The default tests did not cover that. |
| Seed 476: a request timed out beside unregistered shards | The failure detector counted any leader on its own node as reachable, so no fallback broker was chosen. A local leader that does not serve is now probed like a remote one. |

## Awaited transfers moved one tiny chunk at a time (30245, 24771, 30091)

These seeds draw chunks of 542 to 1,327 bytes, and need about 1 MB moved. A snapshot moved one chunk per round trip, and stopped for a sync every eight.
An off-site copy moved one per disk read of 5 ms.

- A snapshot that commits wait for no longer waits for its syncs, which only protected those commits.
- Its chunks double while they arrive quickly, up to the default size. So does the size of a copy's chunks follow the distance to a waiting write.

Only the first changes a server with default settings, and its gain there was not measured. The others keep a lowered `ChunkBytes` from limiting the rate, so that the oracle's
2 s can stay and still find a transfer that pauses. Any change shifts a seed's schedule, so the seeds' passing proves little.

**Tests:** `TestSnapshotThatCommitsWaitForIsNotThrottled` and `TestSmallChunksDoNotDelayARemotelyDurableWrite`. A large transfer still takes its time:
`TestKnownBugCommitsWaitForALargeSnapshot` now shows that with a limited link instead of small chunks.

## Two tests that passed by their seed

The new creation shifted the schedule of every test. `TestDrainedLeaderWaitsForTheFlushesOfItsSuccessor` had failed on 4 of 12 seeds before that, because its erratic disks
moved the leadership before the drain. Its disks are now evenly slow. It still fails without its fix, and on 2 of 12 seeds with it, which was not traced.
`TestKnownBugHaltAfterAFalseVouchOutlastsTheDivergedDisk` now reboots its nodes, and shows its symptom on 9 of 12 seeds.
