# Frozen file systems

## Problem

`io_submit` blocks while a file system is frozen. The event loop makes it as a raw system call, so the loop stops, and every
goroutine does at the next garbage collection. `/readyz` and `/metrics` hang, and `EscrowdReplicaStalled` cannot fire.

## Options

The commit "Submit WAL writes off the event loop" submits on a goroutine with an ordinary system call, and tests that with a
full pipe. Three nodes at 2,000 grants/s for 5 s, three alternating runs each, on a busy 32-core machine:

| Threads per node | CPU per response on the loop, µs | Off the loop, µs |
| --- | --- | --- |
| 1 | 517–534 | 683–713 |
| 2 | 672–732 | 917–986 |

The p99 did not differ beyond the noise. The cost is probably the [thread wake-ups](thread-wakeups.md) that the raw call avoids.

## Choice

The commit was reverted, and [later restored](bug-frozen-file-system.md). The reason for the revert: To its peers a frozen node is a paused one, and a node that cannot be scraped raises
`EscrowdNodeDown`. A more specific alert is not worth a third more CPU on every request.
