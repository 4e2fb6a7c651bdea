# Tests with relaxed limits, and slow paths, on new seeds

**Found by** a model that read the history for loosened checks. All figures are from the simulator.

| Test | 20 new seeds |
| --- | --- |
| `TestSteadyReleasesDoNotStarveRefusals` | 3 miss its p90 of 10 ms, with 317 to 514 ms. Every request is decided within 0.74 s, so no promise is broken. It is unchanged |
| `TestLeadershipLeavesSlowNode`, `TestUniformlySlowSiteKeepsItsLeaders` | All pass, with today's limits and cases. What was relaxed bounds a latency ratio and a number of elections, which are no promises |
| `TestRightsFollowConcentratedIDs` | All pass |

`TestSlownessCreatesNoPackets` has a highest ratio of 1.19 against its limit of 1.25. It has one fixed seed in simulated time, so it cannot fail by chance, and is unchanged.

Three documented delays were examined, and left:

- **A broker without a quorum makes refusals `503`.** It may have applied releases that nobody else knows of, so `sold_out` would be a guess. See `TestKnownBugSoldOutPoolRefusesBesideStoppedBroker`.
- **Failover from a hung or mildly slow leader takes over 1 s.** That limit is for stopped nodes. A hung disk is detected after 3 s, within the 10 s that a refusal allows.
  At a leader whose disk hung, the longest wait in 12 simulated runs was 0.44 s: see `TestLeaderWithHungDiskIsReplacedWithinOneSecond`. A slow leader keeps serving, and `TestLeadershipLeavesSlowNode` checks its 2 s.
- **Releases at round trips above 400 ms.** In four seeds at 900 ms the longest took 3.1 to 5.1 s, and all finished. `TestReleasesIntoSoldOutPoolEndOnSlowLinks` allows 10 s. At round trips of 530 to 800 ms, a healthy
  remote shard occasionally counted as unreachable, in `35de010` too. A model's reading suspected that from 250 ms on, the delay of the first probe. In 200 seeds with idle routes
  and round trips of 250 to 530 ms no call got `503`; at 530 to 800 ms one did in 74 of 100 seeds. That was [fixed later](bug-parked-report-was-no-reply.md).
