# A large response on a slow link timed out in every attempt

**Found by** a model that tested the commands behind the shipped HAProxy, 280 ms away.

**Symptom.** `escrowd events` printed nothing of a backlog of 12,000 events, however long it ran.

**Cause.** The Go client bounded a whole attempt by at most 16 s, also while its body arrived. HAProxy's smaller send buffer, which exports need, made a page of 3.1 MB take longer. So would any link under 1.6 Mbit/s.

**Fix.** Each part of the body restarts the attempt's timeout. Restoring the buffer would have cut slow exports again, and left narrow links.

**Cost.** A node that sends a body very slowly keeps the call until the caller's own deadline.

**Test.** `TestAttemptTimesOutOnlyOnSilence`.
