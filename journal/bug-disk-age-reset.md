# A second start reset a disk's age

**Found by** reading; the runbook warned of it.

**How it showed.** The `AGE` that an operator compares before a vouch came from the files' modification times, and each start rewrites a WAL segment.

**Fix.** A start saves the time in the file `last-write`, which later starts read until every replica is proven. While one replica stays unproven, the age of the others is too high, which only discourages a vouch.

**Test.** `TestDiskAgeOutlastsAStartThatDidNotRecover`.
