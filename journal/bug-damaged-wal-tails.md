# Damage to the last frame of two WALs lost a grant

**Found by** a model that compared the manual with [the cost of an earlier fix](bug-missing-files.md).

**Symptom.** On three real nodes, one was down. The other two acknowledged a grant, and were killed at once and lost their watermarks. One bit of that grant's frame was flipped on each.
The shard resumed without a vouch, the grant was `404`, and 9,001 of 9,000 units were sold, in three runs of three.

**Cause.** A replicated node updated `wal.bounds` every 100 ms. Damage after those bounds that leaves no later frame header equals a torn write, which must be dropped.

**Fix.** Every flush updates the bounds after its frame and before its acknowledgement, as with [`replicas = 1`](bug-single-replica-wal-tail.md). The file stays open, so that no commit needs a free descriptor.
The same case now gets `503` in three runs of three, and keeps the grant with one damaged disk.

A first attempt was given up because other tests failed. These were the causes:

| Test | Cause | Change |
| --- | --- | --- |
| `TestStallsCauseNoElection` | Two writes of under 3 s counted as one stall | Each completed write is progress |
| `TestRightsFollowConcentratedIDs`, `TestManySellOutsKeepTheirWaits` | The pacer took the doubled jitter for queueing | It uses the latency per write |
| `TestHandOverOutlastsSlowDisks` | The successor's flushes outlasted the timeout. A higher cap did not help | Its acknowledgements restart the timeout, which [follows the flushes](bug-hand-over-loop.md) |
| `TestElectionFinishesOnSlowDisks` | Elections failed until the backoff covered a vote | The timeout is at least three of the node's own flushes, up to the same cap |
| `TestWatermarksHaltASiteOnTheWrongDisks` | [Another bug](bug-idle-shards-beside-an-old-disk.md) | |
| `TestLeaderWithHungDiskIsReplacedWithinOneSecond`, `TestUniformlySlowSiteKeepsItsLeaders` | [Another bug](bug-pacing-hides-a-hung-disk.md) | |

Three tests that count syncs now expect two per flush, and the fixture of `TestWALDropsATornTail` omits the last bounds itself. An expected failure relied on a random order of returning directories, which it now states.

**Cost.** Two consecutive synced writes per flush. In the simulator:

| Case | Before | After |
| --- | --- | --- |
| p95 of a grant, with writes of 0.4 ms | 2.0–2.2 ms | 2.9–3.4 ms |
| Hand-overs that need a further election or over 3 s, with writes of up to 150 ms | 0 of 200 | 1 of 200 |
| Median and longest of 40 failovers, with writes of up to 1 s | 9 s, 15 s | 10 s, 31 s |

**Tests.** `TestDamageToTheLastFrameOfTwoWALsStopsTheShard` fails without the fix. `TestWALRepairsOrReportsZerosUpToItsEnd` now copies a replicated disk at each acknowledgement too.
`TestPowerLossOfAllNodesDuringFlushesMarksNoDisk` shows that torn writes need no operator.

## A missing `wal.bounds`

A model that fixed [the same mistake in off-site copies](bug-damaged-holder-journal.md) noticed that a missing file read as bounds of 0. Two voters without it and without their last frames lost a commit, which was a known issue.

**Fix.** Two frames in one segment are from one process, so the first one's flush has completed, and has created the file. If such a segment has disk format 4 or later, a missing file marks the directory as a copy.
A count of all frames would not do: repeated power losses during first flushes leave many frames and no file.

**Not chosen.** Counting it as damage. That permits no vouch, and would keep a node with `replicas = 1` from starting.

**Cost.** Two voters that reboot without that file need a vouch.

**What remains has a twin.** A flush writes its frame and one slot concurrently. A power loss that tears both leaves the same bytes as later damage to both, and must need no operator.

**Tests.** `TestTwoWALsWithoutLastFrameAndBoundsLoseNoCommit` was the expected failure. `TestPowerLossesBeforeTheFirstBoundsMarkNoDisk` guards against a false mark,
and `TestAssumptionTwoWALsWithoutLastFrameAndItsSlotLoseACommit` shows the rest.

**Review.** A second model zeroed the last frames of two real voters and removed the file. The grant got `503`, and `404` on the earlier build. With one such voter it was kept. Power losses during first starts, and upgrades from formats 5 and 6, marked nothing.
The former expected failure has kept its setup and assertion, and fails without the fix.
