# Nothing commits while the only follower fetches a snapshot

**Found by** seed 24224 of the simulator, and by a model that repeated it on real processes. **It is only partly fixed.**

**Symptom.** One follower is down, and the other has missed more than the leader's log holds. The shard responds with `503` until the snapshot is
installed: 9 to 17 s with 1.5 million holds, against the documented 2 s. No response is wrong.

**Cause.** A commit needs a second disk, and a follower takes no entry before it has the state that precedes it. The transfer was also throttled to
protect the shard's sales, although there were none.

**Fix of the throttle.** The leader marks chunks as urgent if it has no quorum without a snapshot. They are four times the size, and have no
pauses. After a request has timed out, the follower asks for the ordinary size again, so that repeats do not congest a slow link.

| | Before | After |
| --- | --- | --- |
| Seed 24224, on the tree of `35de010` with only this change | Fails | Passes |
| Simulated follower that is 20 s behind, links of up to 30 ms | Over 2 s | 1.1 s |
| 1.5 million holds, real processes on a saturated machine, two runs | 9.9 and 10.9 s | 10.6 and 10.7 s |

The large transfer gained nothing. Dropping only the pauses gave 9.3 and 11.6 s there, and missed the 2 s in the simulated case.

**False urgency.** A wiped node raises the term, and a new leader counted no follower until its first acknowledgement. So the first chunks of
an ordinary rebuild were urgent, and `TestLoopIterationsDoNotGrowWithStoredState` saw 1.3 MB allocated in one iteration. The first guess, that the limit of
their growth was too high, was wrong: 3 of 2,297 chunks were urgent, and none should have been. A follower now counts until it is silent or requests a chunk (0.45 MB).

**Fix for brief restarts.** A leader kept only 2 MiB of log for a silent follower, so after any restart under load that fetched every row of the shard. The leader now keeps
up to 64 MiB for it, the amount that it already kept for a slow one, and drops them once the follower has missed more. Real processes on a busy machine, two alternating runs each:

| | Before | After |
| --- | --- | --- |
| 1.5 million holds, and the follower misses 50,000 more: from its start to a grant | 3.3 and 3.8 s | 0.50 and 0.45 s, without a snapshot |
| The follower misses all 1.5 million, as in the first report | 5.6 and 6.3 s | 5.9 and 6.1 s |
| **Cost:** the leader's peak memory while a follower misses 1.2 million grants | 116 and 113 MiB | 208 and 175 MiB, reached within the first 300,000 |

That cost is per shard that a node leads. A bound in proportion to the rows would cover the second case only by doubling the memory of the largest shards. A new leader
has just the 2 MiB that it kept as a follower.

**What remains.** The follower could save entries while it fetches. That needs a checkpoint with a log but no state, and a voter that holds
commits which it cannot supply: if the leader then dies, it must block the election of the lagging third voter without being able to lead. That changes
the recovery rules and their models, and was not attempted for a stall that ends by itself.

Commits also wait while that follower fetches the missing log. In the simulated site, 15 MiB took 0.21 s at 1 Gbit/s, 1.4 s at 100 Mbit/s, 7.7 s at 20 Mbit/s and 66 s at 2 Mbit/s.
On the last two links, heartbeats waited behind appends, which caused 3 and 16 elections. The same transfers without elections took 6.9 and 66 s, so that was left.

**Tests.** `TestSnapshotThatCommitsWaitForIsNotThrottled` and `TestBrieflyStoppedFollowerNeedsNoSnapshot` fail without their fixes. `TestLeaderDropsTheLogOfAFollowerThatStaysDown`
checks the bound, and seed 24224 passes on today's code. `TestKnownBugCommitsWaitForALargeSnapshot` is expected to fail.

**A new leader dropped that log before its first tick.** It learned of an unresponsive follower only at a tick, so the writes that had waited for the election
pushed the follower's entries out of the cache. The test had passed by its timing: 10 of 30 other instants of the kill needed a snapshot. A leader now tracks
every member from its election, after which none of the 30 did, and the test tries four.

## An attempt to end the repeated elections

Up to 4 MiB of appends per shard precede the heartbeats of all shards on the link, and a leader steps down after 500 ms without a response. The attempt cut appends and messages from 1 MiB to 64 KiB, and then lowered that window.
Each cell has the elections, of which one is needed, and the wait for a commit. A lagging shard misses 8 MiB in the simulated site, at 20 Mbit/s.

| Append, window | One shard lags | Three lag | One lags, at 2 Mbit/s |
| --- | --- | --- | --- |
| 1 MiB, 4 MiB (built) | 5, 4.4 s | 7, 8.4 s | 26, 35 s |
| 64 KiB, 4 MiB | 4, 3.6 s | 8, 7.3 s | 7, 35 s |
| 64 KiB, 1 MiB | 1, 3.6 s | 4, 13.5 s | 20, 35 s |
| 64 KiB, 256 KiB | 1, 3.7 s | 4, 10.3 s | 45, 35 s |

No fixed size ends them, the transfer itself is most of the wait, and a small window would bound every follower to that much per flush. So it was dropped. A window that follows the delay cannot use acknowledgements, which wait
for the follower's disk, and the Raft library has no way to change its own. `TestKnownBugCatchUpOnASlowLinkRepeatsTheElection` is expected to fail.
