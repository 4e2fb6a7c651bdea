# Thread wake-ups

## Problem

The baseline spent 1,040 µs of CPU per answer on `onsale-15`, where the same code spends 7 µs per
decision in batches. A profile put 72% of it in the kernel, and 47% in just two functions: finishing a
context switch, and waking another thread. On a virtual machine both leave the guest. At 667 requests a
second per node, nothing is batched, and a grant wakes about ten threads even if the runtime adds none.

The Go runtime adds three kinds.

1. A goroutine that blocks in `pwrite` or `fdatasync` keeps its thread, so another must be woken to
   take over, and the first must be woken twice.
2. Any ordinary system call wakes the monitor thread, which then polls every 20 µs.
3. Each hand-off between goroutines wakes an idle processor, which spins and goes back to sleep.

## Options

6 s of `onsale-15` with the hot show from 1 s, on an otherwise idle 32-core virtual machine. Two or three
runs of each row, interleaved with the others. Waits in ms.

| Threads | WAL write | Socket calls | Pacing | Ordinary p50 | Ordinary p99 | Hot p99 | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | blocking | ordinary | on | 2.3–2.4 | 5.3–5.6 | 6.4–6.9 | 1,051–1,071 |
| 4 | blocking | ordinary | off | 2.1–2.2 | 5.0–6.0 | 6.0–8.0 | 1,075–1,099 |
| 1 | blocking | ordinary | on | 3.1–3.2 | 8.1–8.3 | 9.9–10.4 | 846–894 |
| 1 | asynchronous | ordinary | on | 1.7–1.9 | 4.0–4.1 | 5.0 | 675–683 |
| 1 | asynchronous, ordinary submit | raw | on | 1.6–1.8 | 3.9–4.1 | 4.8–4.9 | 595–610 |
| 1 | asynchronous | raw | on | 1.5–1.7 | 3.7–4.4 | 4.7–6.8 | 467–478 |
| 4 | asynchronous | raw | on | 1.9–2.0 | 3.7–3.9 | 4.3–4.4 | 799–815 |
| 1* | asynchronous | raw | off | 1.5–1.6 | 3.6–5.0 | 4.5–7.7 | 483–496 |
| 4* | asynchronous | raw | off | 1.9–2.1 | 3.5–4.0 | 4.1–4.6 | 844–851 |
| **2*** | **asynchronous** | **raw** | **off** | 1.8 | 3.3–3.4 | 3.7–3.8 | 712–737 |

\* With rarer garbage collections (`GOGC=800`).

By itself, on one thread, the asynchronous write halved the p99 and saved a fifth of the CPU, and raw
socket calls saved another 30%. Rarer collections made no difference that these runs could show. Turning
pacing off took 0.3 to 0.4 ms from the hot show's median.

## Choice

The last row. One thread is cheaper by a third, but its p99 is worse and varies more, probably because a
submission that waits for the file system's journal then holds up everything.

- The WAL uses the kernel's asynchronous I/O with `RWF_DSYNC`, and waits for an eventfd in the network
  poller. `io_uring` was not tried, because container runtimes block it by default.
  [frozen-file-systems.md](frozen-file-systems.md) later replaced this and the next rule with it.
- After a submission that took over 5 ms, the next 1,000 use an ordinary system call, so that a slow
  disk does not freeze a processor. [throughput.md](throughput.md) removes two more hand-offs.
- Pacing starts only at a commit latency of 2 ms. Go's timers have a resolution of 1 ms on an idle
  process, so a 1 ms interval was really up to 2 ms.
- `escrowd dev` gives each node its share of the cores, at least 2.

## Wrong guesses

Fewer threads alone was expected to be both cheaper and faster. With blocking writes it was 50% slower:
the only processor stayed with the blocked thread until the monitor noticed.
