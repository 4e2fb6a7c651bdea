# SIGTERM did not end a node

**Found by** a model that tested restarts; the hung disk by a model's reading.

**Symptom.** A node that got SIGTERM while it replayed its directory never exited, and `/healthz` stayed `200`. On a hung disk it did not exit either.

**Cause.** fasthttp forgets a shutdown that precedes its `Serve`, which then accepts for ever. The hand-over, the loop and the closing of files all waited for the disk without a timeout.

**Fix.** The frontend remembers its shutdown, and closes a listener that comes later. The proxy shares that code. `serve` as a whole ends with exit code 1 if it outlasts the signal
by 15 s. One timeout was preferred to one per step: no call on a hung disk can be interrupted, and an exit without cleanup is a crash, which a node must survive anyway.

**Cost.** None measured. A thread that the kernel holds uninterruptibly can still delay the end of the process.

**Tests.** `TestServeReturnsAfterAnEarlierShutdown`, `TestServeStopsAlthoughItsDiskHangs`. On real processes, 30 of 30 nodes exited.
