# A blocked log stopped a node, and kept a revoked token valid

**Found by** a model that tested operations, by not reading one node's standard error.

**Symptom.** Once the pipe's 64 KiB were full, the node no longer reloaded its tokens, so a revoked token kept buying. Its event loop
stopped at the next election, so one more failure stopped the site. A log file on a frozen disk did the same.

**Cause.** `slog`'s handler writes synchronously under one mutex. About 25 calls run on the event loop, others hold a peer's mutex, and
one precedes each reload.

**Fix.** `serve` and `proxy` log through `logqueue.Writer`: a queue of 1 MiB with one goroutine that writes it. A record that finds it full is
dropped whole, and an error record with the count follows when the output resumes. An exit waits 1 s for the queue.

Moving the calls off the loop was rejected: the next new call would bring the bug back. Blocking only for pool changes, whose records are
an audit trail, was rejected too, since the change has already taken effect when it is logged.

**Cost.** Records are lost while the output is blocked for more than about 5,000 of them. A SIGKILL or a panic can lose those of the last
moment, which were written at once before.

**Tests.** `TestProcessesSellAndStopWhileTheirLogIsBlocked` starts a node and a proxy on full pipes; without the fix, neither serves.
`TestEveryRecordIsWrittenInOrderOrCounted` covers the queue. The first version of the former also failed with the fix, because it named a
watermark directory that did not exist, and the error was in the full pipe.
