# A healthy shard counted as unreachable on slow links

**Found by** a model that read the failure detector. It was reproduced only in the simulator.

**Symptom.** At round trips of 530 to 800 ms, a request for a sold-out pool at a remote shard got `503 home_unreachable` in 73 of 100 seeds.

**Cause.** The call waited there for leases, which takes another round trip. The shard's report that it had parked the call did not count as a reply.

**Fix.** It does now, and none of the 100 seeds fails. There is no cost.

**Test.** `TestShardThatReportsParkedCallsIsReachable` failed on four of its eight seeds before.

## Round trips over 800 ms

**Symptom.** At 800 to 850 ms 7 of 100 seeds still failed, and from 900 ms all did.

**Cause.** A shard that sent nothing for about 1 s was unreachable. The allowance for a slow site expires a second after its last measurement, so an idle route had none.

**Fix.** A node keeps each site's shortest round trip, and a shard is not unreachable until that and 500 ms have passed. A longer timeout for all would delay the detection of every cut, and
the latest round trip would do so after every overload. No call of 8 seeds each failed at 850, 900 and 1,100 ms, nor of 2 seeds at 1,250 ms.

**Cost.** Beyond a round trip of 450 ms, a cut is reported later by the difference, and after 2 s at most.

**Tests.** `TestHealthyShardIsReachableOnSlowLinks` was an expected failure. `TestOnlyTheShortestRoundTripDelaysTheDetectionOfACut` checks the cost.

## First calls, and the slowest links

A node that has just started has measured nothing, so a distant site looks exactly like one that is cut off, which must be reported after 1 s. About 3% of its calls in 30 s failed.
At 1,400 ms about half of the calls got `503 timeout`, probably because the round trips of a lease exceed the call's timeout (`TestKnownBugLeasesOutlastACallOnTheSlowestLinks`).

**An attempt** made a starting node query one node of every other site, once a second for 3 s. Half of the seeds still failed at 900 ms: a response to the previous process's query gave a negative round trip,
which then stood as the shortest. With those ignored, four of four passed. But `TestLargeRequestIsGrantedIfThePushedReportIsLost` then got `rights_unreachable` in 3 of its 64 seeds, at an ordinary 160 ms,
so both changes were dropped. That failure was [an older bug](bug-large-request-while-rights-move.md), which the changed timing had exposed. Those three seeds pass with its fix, so the attempt is worth repeating.
A negative round trip is now ignored (`TestOnlyTheShortestRoundTripDelaysTheDetectionOfACut`).

A second model reviewed the wait for a round trip on real processes. With 80 ms, a cut was reported within 0.95 s, also after the whole site had been paused.

A third model read the rule for negative round trips, and saw its test fail without it. It did not run that case on real processes. Monotonic time starts anew in each process,
so the response to a query of a very short-lived process can still give a wrong positive round trip.

**On real processes**, a fourth model found the first calls worse than in the simulator, probably because a node must also dial. A call at the moment of readiness got `503` in 0 of 8 starts at 300 ms, 1 at 400 ms, and all at 500 and 750 ms.
The README had said over 800 ms, which was never true. No call failed 3 s after a start. After five restarts with calls in progress at 750 ms, a cut was reported in 1.6 to 1.8 s; whether a round trip was negative is not visible.

It also found that a heal takes longer than the promised 2 s on such links. Without TLS, the last refused call was sent 1.8 s after it at 500 ms, and 2.4 s at 750 ms. A new connection and a query take several round trips.
`121a5fa5` has both bugs. [A wait for the connection](bug-slow-link-refused-while-connecting.md) fixes them, except on the slowest links. The timeouts at 1,400 ms remain.
