# A second stall ended the grace period of an outage

**Found by** a model that reviewed [the delivery of timely confirms](bug-confirm-during-failover.md#longer-outages).

**Symptom.** On real processes, a leader resumed from a pause of 6 s, and was paused for 300 ms more before a distant node's timely confirm had arrived. The confirm's repeat got `409 expired`. Without the second pause it got `200`.

**Cause.** A leader had one grace period. A stall replaced it with one that covers no hold that was due earlier.

**Fix.** The interrupted periods continue after the stall, which uses 100 ms of each. Eight stalls thus end a period, so a starved leader still expires its holds.

**Cost.** While stalls follow each other within 750 ms, an overdue hold can outlast up to eight of them.

**Test.** `TestFurtherStallsNeitherEndNorPerpetuateAGracePeriod` failed before.
