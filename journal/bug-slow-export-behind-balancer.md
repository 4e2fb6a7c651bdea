# The balancers cut an export that was read steadily

**Found by** a model that reviewed the fix of [the same fault in a node](bug-truncated-export.md).

**Symptom.** A reader that took 5 ms a line got about 40,000 of 150,000 grants, and exit code 4, at every attempt.

**Cause.** Linux wakes a writer only when a third of its 4 MB send buffer is free. That took longer than the balancers' 60 s.

**Fix.** A send buffer of 64 KiB toward callers, and a timeout above the node's.

**Cost.** One connection carries at most about 128 KiB per round trip. That is calculated, and matters only for a caller in another site.

**Test.** `TestSteadyReaderGetsAWholeExport`, with scaled timeouts.
