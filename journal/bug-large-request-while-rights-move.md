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
