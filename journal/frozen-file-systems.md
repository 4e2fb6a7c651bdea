# Frozen file systems

The code of the `io_uring` writer is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

## Problem

`io_submit` blocks while a file system is frozen. The event loop made it as a raw system call, so the loop stopped, and every
goroutine did at the next garbage collection. `/readyz` and `/metrics` hung, and `EscrowdReplicaStalled` could not fire.

## Options

**Submit off the loop.** The commit "Submit WAL writes off the event loop" used a goroutine and an ordinary system call. It was
reverted. Three nodes at 2,000 grants/s for 5 s, three alternating runs each, on a busy 32-core machine:

| Threads per node | CPU per response on the loop, µs | Off the loop, µs |
| --- | --- | --- |
| 1 | 517–534 | 683–713 |
| 2 | 672–732 | 917–986 |

The cost is probably the [thread wake-ups](thread-wakeups.md) that the raw call avoids.

**Serve the endpoints without the loop.** That alone cannot work. A thread in a raw call keeps its processor, which may be the only
one, and a collection waits for it with all other goroutines stopped.

**`io_uring`.** The kernel tries a write without waiting, and passes it to a thread of its own if it would block. The common case is
still one raw call on the loop. Five one-thread nodes at 1,000 grants/s, with both builds running at the same time, twice:

| | CPU per response, µs | `/readyz` under `fsfreeze` of ext4, Linux 7.3 | `escrowd_replica_stalled` |
| --- | --- | --- | --- |
| `io_submit` | 922, 934 | No response in 3 s | No response in 3 s |
| `io_uring` | 939, 951 | `503` after 1 s | 1 |

## Choice

The commit was reverted, and [later restored](bug-frozen-file-system.md). The reason for the revert: To its peers a frozen node is a paused one, and a node that cannot be scraped raises
`EscrowdNodeDown`. A more specific alert is not worth a third more CPU on every request.

`57ca07e` chose `io_uring`, which also replaces the rule that counted slow submissions. Where a sandbox denies it, as Docker's default profile does, each
write blocks a thread of its own. That costs CPU and stops nothing, so `io_submit` was not kept as a third way.

The nodes' log files were on the frozen file system too, and the loop logs. So both endpoints also give up on the loop after 1 s.

Older kernels may wait for the thaw inside `io_uring_enter`. None was tested.
