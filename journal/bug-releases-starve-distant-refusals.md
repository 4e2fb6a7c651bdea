# Steady releases delayed the refusals of a distant site

**Found by** a model that ran the directed tests on other seeds.

**Symptom.** `TestSteadyReleasesDoNotStarveRefusals` failed on about one seed in seven, with a p90 of up to 540 ms instead of 7. All had over 130 ms between the releases and the buyers.

**Cause.** A broker hands a release to a busier site if a match is almost certain, or if time remains for an invalidation afterwards. At that distance no time remains, and the 35 expected requests were just short of the 40 that count as certain.
So it invalidated, 50 times a second, and those invalidations overlapped.

**Fix.** If its invalidations would overlap, a broker hands a release over for 20 expected requests.

**Failed attempt.** A lower threshold for requests of few sizes changed nothing, because the releasing broker sees none of them.

**Cost.** A release that finds no match there exceeds its 310 ms by an invalidation. That was not measured.

**Test.** The test now has 24 seeds, of which two failed before.

A second model reviewed the fix by reading, and found no bug.

## An outdated hint

**Symptom.** One of 300 seeds still failed, on the first 0.75 s of its load.

**Cause.** A trace of the routing showed a round trip of 288 ms instead of 144. The buyers' broker had sent its first hint while its own rate was still rising, so it said that most requests
were at its members, which doubles a handoff's time. That became false within milliseconds, but only the next renewal reported it.

**Fix.** A broker with frequent requests reports that change at the next tick. The opposite change still waits, so the cost is at most one more lease request per renewal.

**Test.** `TestOutdatedRateHintDoesNotStarveRefusals` runs that seed. Seeds 0 to 299 pass.

A second model reverted this fix after later changes had shifted the simulator's schedules. That test and seeds 0 to 299 then passed without it. `TestBrokerReportsAtTheNextTickThatTheRateIsNoLongerAtMembers` checks the rule directly, and fails without it.
