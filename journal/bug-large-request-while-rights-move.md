# A large request was refused while its units moved

**Found by:** a model that checked records of requests.

**How it showed:** While one site was down, a request for all 2,000 units of the other two got `503 rights_unreachable` soon after a transfer between them.

**Cause:** A sender counts transferred units until the acknowledgement. The receiver reported them only at the next renewal of its lease, so meanwhile the estimate lacked them, for longer than a shortage takes to be trusted.

**Fix:** A broker pushes a report to the other sites when a credit raises its free units. It leaves before the acknowledgement, which waits for a commit. Requiring a new report for every refusal was rejected: each request on an exhausted side would wait for a renewal.

**Cost:** One more lease grant per credit and subscribed site.

**Test:** `TestLargeRequestGetsUnitsThatHaveJustMoved`.

**A lost push** was repaired only by the renewal, which could follow the refusal. A shortage now also needs a report from each reachable site that was requested after the shortage began. A side that has long been exhausted has those already,
so only the first refusals wait, for up to a renewal and a round trip. A bound tells a member the age of its broker's reports. `TestLargeRequestIsGrantedIfThePushedReportIsLost` failed before.

A second model reviewed the last fix, and found no bug in it by reading, or under random faults on real processes with round trips of 60 and 350 ms.

**A transfer after that report** was still counted nowhere if its push was lost: 3 of 246 further seeds of that test failed, which a model found while it traced [another attempt](bug-parked-report-was-no-reply.md#first-calls-and-the-slowest-links).
Either one shortage seemed to last through two transfers, or the estimate equalled one of 15 s earlier, so the shortage seemed that old. A broker now accepts no report that it requested before that site last confirmed units from it.
All 246 seeds then passed. The lost push was not reproduced on real processes, and a transfer between two other sites is covered only by the rule above.

**Cost:** While a broker keeps sending units to another site during a cut, a request beyond the reachable units waits longer for its `503`, at most the call's 3 s. At 160 ms its median went from 0.4 to about 0.9 s. The refusals of an exhausted side took as long as before.

**Test:** `TestLargeRequestIsGrantedIfATransferFollowsTheLastReport`.

**Review.** Another model ran the last fix on nine real processes, with one of three sites cut off, a steady sale in another, and 20 oversized requests a second.
At 160 ms, 23% and 26% of their refusals took over 2 s, against 4% and 7% before this fix, and under 1% in the last release. The longest took about 3 s. Small requests beside them were all granted, within 1.2 s.
None got `overloaded`, also at about 430 oversized requests a second, or in a cluster mixed with the last release. At 350 ms, 2 of 888 got `503 timeout`, both in one of three runs on busy CPUs, for an unknown reason.
On an exhausted side with a release every 200 ms, 28% and 35% of one site's calls took over 2 s, against 55% before this fix and 43% in the last release.
