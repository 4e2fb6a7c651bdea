# A healthy shard counted as unreachable on slow links

**Found by** a model that read the failure detector. It was reproduced only in the simulator.

**Symptom.** At round trips of 530 to 800 ms, a request for a sold-out pool at a remote shard got `503 home_unreachable` in 73 of 100 seeds.

**Cause.** The call waited there for leases, which takes another round trip. The shard's report that it had parked the call did not count as a reply.

**Fix.** It does now, and none of the 100 seeds fails. There is no cost.

**Test.** `TestShardThatReportsParkedCallsIsReachable` failed on four of its eight seeds before.

## Still open

A shard that sends nothing for about 1 s is unreachable. At 800 to 850 ms 7 of 100 seeds fail, and from 900 ms all do. A longer timeout would delay the detection of every cut.
`TestKnownBugHealthyShardIsReachableOnSlowLinks` shows it.
