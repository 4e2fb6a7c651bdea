# A refused finalization was reported as a timeout

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** With one node down, `cluster finalize-upgrade` exited with 4, and said that it may have taken effect.

**Cause.** The node's survey waits 2.5 s, but the client's first attempt ended after 1 s. It could then not trust the next attempt's `409`.

**Fix.** The first attempt outlasts the three surveys of a finalization.

**Cost.** None measured.

**Test.** `TestFinalizationReportsARefusalAfterASlowSurvey`.
