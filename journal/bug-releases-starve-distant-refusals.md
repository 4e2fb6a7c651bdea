# Steady releases delayed the refusals of a distant site

**Found by** a model that ran the directed tests on other seeds.

**Symptom.** `TestSteadyReleasesDoNotStarveRefusals` failed on about one seed in seven, with a p90 of up to 540 ms instead of 7. All had over 130 ms between the releases and the buyers.

**Cause.** A broker hands a release to a busier site if a match is almost certain, or if time remains for an invalidation afterwards. At that distance no time remains, and the 35 expected requests were just short of the 40 that count as certain.
So it invalidated, 50 times a second, and those invalidations overlapped.

**Fix.** If its invalidations would overlap, a broker hands a release over for 20 expected requests.

**Failed attempt.** A lower threshold for requests of few sizes changed nothing, because the releasing broker sees none of them.

**Cost.** A release that finds no match there exceeds its 310 ms by an invalidation. That was not measured.

**Test.** The test now has 24 seeds, of which two failed before. Of 300 seeds one still fails, on the first 0.75 s of its load.

A second model reviewed the fix by reading, and found no bug.
