# A frozen file system stopped the event loop

**Found by** a model that froze a node's file system. It was fixed once, and [reverted](frozen-file-systems.md) for its CPU cost.

**Symptom.** `/readyz` and `/metrics` hung, so neither a balancer nor `EscrowdReplicaStalled` saw the stall.

**Cause.** `io_submit` blocks during a freeze, and ran on the loop as a raw system call. That also stops every other goroutine at the next
garbage collection. A model that read the code found two more places: a retired replica waited on the loop for a mutex that is held across
fsyncs, and its files were removed and created there.

**Fix.** A goroutine submits the write with an ordinary system call. The executor replaces a retired replica's files. Reads of the record log
stay on the loop. A freeze does not block them, but [a hung device can](bug-hung-read.md), so the probes also give up on the loop after a timeout.

**Cost.** Three nodes on an otherwise idle 32-core AMD EPYC machine with ext4, `escrowd bench` at 2,000 grants/s for 6 s, four alternating runs:

| | CPU per response, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| On the loop | 891–948 | 1.65–1.77 | 3.39–3.57 |
| Off the loop | 1,140–1,190 | 1.70–1.85 | 3.18–3.44 |

That is 27% more CPU at this light load. Saturation was not measured.

**Tests.** `TestBlockedSubmissionStopsNoOtherGoroutine`, which the revert had deleted, and `TestReplicasMoveWithoutFileOperationsOnTheEventLoop`.
Under `fsfreeze` of ext4, `/readyz` is now `503` and `/metrics` responds.

The first test failed with the submission back on its caller, but passed 10 of 10 runs with a raw system call on the goroutine. The collection could precede the call, and the runtime's preemption
signal ends a write to a pipe, unlike one to a frozen file system. The test now waits for the call, in a child process without that signal, and fails for each of the two changes.
