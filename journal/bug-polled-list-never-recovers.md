# A polled list never recovered from a pause

**Found by** a model that tested overload.

**Symptom.** With 50,000 pools, after one node had paused for 3 s, none of 111 lists was complete. With 100,000 that needed no fault.

**Cause.** A new scan started every 200 to 500 ms, whether or not the previous had ended. Overlapping scans took over the caller's 2 s, so each was discarded, and every poll started another.

**Fix.** A cache runs one scan at a time. An aggregator whose scan is unfinished returns an empty page, whose cursor continues the wait. Each cursor holds the time of the first request,
and any scan that was recent enough then serves the page, so the aggregator keeps nothing for a reader. The status cache starts no refresh while 4,000 pools are being fetched.

Serving whichever scan ends next was rejected: if a scan takes over 1 s, its figures can be too old to call complete.

**Result.** 111 of 111 lists were complete from 10 to 50 s after the pause (one run).

**Cost.** A list that used to be incomplete after 2 s now waits, for up to two scans at each level.

**Test.** `TestSlowScansDoNotOverlapAndAreComplete`. That of the refreshes has since been deleted.
