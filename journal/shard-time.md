# Holds expire by a logged shard time

## Problem

A new leader whose wall clock was ahead [expired its predecessors' holds early](bug-wrong-clocks.md). It cannot tell a fast clock from a long outage.

## Options

| Option | Verdict |
| --- | --- |
| The median of the replicas' wall clocks | Not built. A site's machines share their time source, and so its errors |
| A new leader continues from the last saved reading | Never early, but each failover omits the election and up to 1 s before it. Four failovers made a hold 2.3 to 3.5 s late |
| **Followers also run the clock from the readings that they apply** (chosen) | The same four failovers made it 0.07 to 0.25 s late |
| A process keeps its highest estimate for good | Wrong. A restarted leader's time is behind, and the holds that it grants would be early under the next |

The figures are from ten seeds of `TestHoldsKeepTheirTTLAcrossFailoversRestartsAndClockJumps`, in the simulator. [The rules](../spec/expiry.md) replace the leader's list of clock jumps.

**Wrong guess.** I expected a few milliseconds per failover. An idle follower learns of a commit only with the next heartbeat.

**The wait for the wall clock.** Callers compare an expiry with `expires_at`, and a process can be preempted between its readings of the two clocks. Without a limit, that
wait would let one fast clock hold seats for an hour.

**Older holds** have only a wall time. The shard time starts above every such value, so a leader reads them first, and gives each its whole TTL from that start. The latest
time of grant among them would be a better bound for long holds, but needs a stored field that serves one upgrade.

## Cost

A shard with holds commits at least one entry a second. A hold's record is 8 bytes longer than a permanent grant's for its deadline. Holds no longer expire while a whole shard is stopped.

## Checks that changed

- The simulator's history checker allows an early expiry only as far as both the monotonic drift and the wall clocks' error explain it.
- The promise check lets a hold keep its remaining time if two nodes of a site were stopped during it.
- Tests that expired holds by a restart or a step of the wall clock now wait for the TTL.

`TestNewLeaderWithFastWallClockExpiresNoHold` was the known bug's test.

**Review (model-labelled).** That test fails if the wall clock replaces the shard time. The tests of the shard time passed if a deadline was saved without a reading, although the next leader could then expire the hold at once:
`TestHoldOfARestartedLeaderResetsTheFollowersShardTime` now does. On real processes a hold of 8 s expired after 8.2 s with each node paused in turn, and after 11.7 s with all killed for 3 s.
The promise check had let an outage postpone the holds of every site. It now does so only for ids whose home can be in that site.

## Drift accumulated over a term

One of 5,000 simulator seeds expired a hold of 877 ms at least 137 ms early, with correct wall clocks. A follower kept the highest estimate of a whole term.
Its clock was 6% faster than the leader's, so that was always the first one, and its failover advanced the shard time by the drift of 15 s.
At 50 ppm, a term of ten days would give 43 s. Each reading now discounts the old estimate by the largest permitted drift.
Using only the latest reading would be correct too, but one delayed entry would then make every hold late.
`TestFastFollowerAccumulatesNoDriftDuringATerm` checks it.
