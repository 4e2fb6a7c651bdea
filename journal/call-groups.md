# Groups of calls, and the distance to TigerBeetle

## Problem

Three nodes only tied TigerBeetle 0.17.10 in batches, at 9 µs of CPU per decision. A bare job that deduplicates, replicates and syncs takes 1.3.
The event loop had 56% of that CPU, so it also set the rate. Each call had a token in the node, a router slot with a copy of its request, four map operations for
its quota, a heap object in the allocator, an unprefetched miss in the index, and its own locked event for the stream's writer.

A prototype sent plain grants around the router and most of the allocator, and gained 26%: 460 (431–487) against 365 (346–441) thousand a second. It had no admission
limits, watermarks, scopes, holds or forwarding.

## Options

| Option | Verdict |
| --- | --- |
| Complete the prototype's second path | Rejected. Every check would exist twice, and holds, confirms and carts would not gain |
| No slot for a call until it waits, is redirected or times out | Not built. It has two representations of a call, to save writing about 100 bytes |
| **One path with a small slot, and everything else per group** | Chosen. Failover, watermarks and detached confirms keep their code, and the simulator runs it as groups of one |

A slot points to the request in its group, and the response is written there. A group's observer gets one list of indexes per iteration, or at once
for the last call, so a call that waits delays no other. The ids and pools of 16 calls are prefetched together, also for forwarded calls.
A raise, a child's creation and a detached confirm copy their request, since they change it or outlive the group.

Still per call: the slot, the admission arithmetic, two strings from the parser, the allocator's entry, and a channel operation in a streamed `POST /v1/batch`. The proxy still
runs a goroutine for each item of a batch.

## What each change gains

Alternating runs of `benchmarks/peers` against the change's predecessor, three or four each, with 400 pools and 40% of the calls on one. Every run passed the replay and balance checks.
*Five* is five cores of a busy machine for nodes and load together, and *32* a machine that ran nothing else. CPU is µs per decision.

| Change | Load, cores | Thousands/s | CPU |
| --- | --- | --- | --- |
| [Binary frames](binary-frames.md) | 4,096 callers, 32 | 279 (228–283) → 284 (269–285) | 12.9 → 11.7 |
| Groups, with index prefetches (`d63e87e4`) | JSON batches, five | 422 (398–438) → 449 (404–504) | 7.6 → 7.2 |
| | Two thirds forwarded, five | 360 (320–393) → 379 (333–428) | 8.8 → 8.8 |
| | 4,096 callers, five | 231 (217–241) → 242 (225–252) | 9.3 → 8.5 |
| | JSON batches, 32. The host withheld CPU from the later two pairs, mostly on the new side | 455, 460, 424 → 496, 435, 347 | 10.1, 9.1, 9.6 → 8.8, 9.6, 11.2 |
| The client's `Batch` (`8b3adb57`) | In place of 4,096 callers, five | 265 (245–328) → 422 (415–454) | Client 8.3 → 2.9 |
| The client's bookkeeping per run (`91291748`) | `Batch`, five | 422 (415–454) → 424 (403–503) | Client 2.9 → 1.8 |
| | 256 callers, five | 97 (97–101) → 99 (92–111) | Client 11.3 → 9.7 |
| One probe per id, and no heap object (`9536bf4c`) | `Batch`, five | 424 (403–503) → 531 (453–543) | 6.8 → 5.3 |
| | Holds, five | 171 (166–196) → 175 (167–181) | 20.9 → 19.7 |
| Prefetched pools (`fd841fc4`) | `Batch`, five, profiled | 460 (421–468) → 480 (414–509) | Share of starting calls: 24.2% → 20.9% |
| A window of 75 ms, with three times the callers | `Batch`, 32 | 558 (537–559) → 667 (665–679) | 7.1 → 6.5 |
| The loop on one thread (`60bd9a70`) | `Batch`, 32 | 487 (436–500) → 559 (559–560) | 8.0 → 7.9 |
| | 4,096 callers, 32 | 324 (312–328) → 369 (362–392) | 10.3 → 10.6 |

Only `Batch`, the window and the thread raise the rate clearly beyond the noise. The first rows of groups are far below the prototype's 26%, probably because the prototype also skipped the allocator's
lookups and its heap object, which came later. A lone caller was timed with the frames, the groups, the bookkeeping, the probe and the whole build. None slowed it beyond the noise, which is about 25%.

One rare path, the return of units to the operator after a recovery, had made every call and every confirm's record escape to the heap. Nothing tests for that.

## What failed

- **A window of 75 ms.** A node admits 100 ms of its own rate, so a dip caused refusals, and the p99 of one-thread nodes reached 0.4 to 1.1 s. The results below are with the last 50 ms.
  Commits arrive in bursts, so that still caused refusals in six of seven runs with holds, and a p99 of up to 0.7 s. One further run failed, with its message lost, probably because a confirm missed its 1 s hold.
  The window is now the lower of the last two such periods: no refusal in four runs with holds, at 175 (173–181) against 170 (160–188) thousand, and 336 in three runs with grants, at 491 against 494.
- **One thread for every load.** With 256 callers it gave 89 (82–93) against 93 (88–96) thousand, and with `GOMAXPROCS=1` it lost 6%. It now needs 256 calls in one iteration, and four threads.
  Only handing iterations to the loop's goroutine, without locking its thread, gained nothing: 545 against 558.
- **Spinning for 200 µs** before the loop sleeps, on its own thread: 622 against 604 in batches, and 101 against 89 with 256 callers, for 12% more CPU there. Small machines cannot spare it. Not kept.
- **The client's waits.** No coalescing, no yield before a write, and running every group inline on the stream's reader gave 92, 98 and 97 against 92 thousand with 256 callers.
  That is one round: the host withheld CPU in the other two, which ranged from 36 to 82 without an order.
- **The disk** is not the limit: tmpfs gave 578 (527–631) against 525 (509–589).

## The client

A single call costs the client 7 to 10 µs, and a call in a `Batch` 1.7. With 4,096 callers, a third is parking and waking goroutines whose stacks have left the cache, and a fifth is the
driver's own. Replacing the `select` on the context by a plain receive might save a tenth, but needs a registry of waiting calls. It was not built.
In `record-burst-15` the generator takes 19% of all CPU, with a flat profile, so it is not the limit.

## Results

The whole build against release 0.6.0, with the changes to storage. The five cores' machine had a load average of 37 to 87 on its 32 cores. The 32-core one was slower than earlier that day, when the release reached 408 to 446.

| Thousands/s | Release, five | Now, five | TigerBeetle, five | Release, 32 | Now, 32 |
| --- | --- | --- | --- | --- | --- |
| One caller | 0.94 (0.91–1.00) | 1.05 (1.04–1.07) | 0.87 (0.84–1.00) | 0.66 (0.62–1.24) | 0.75 (0.66–0.98) |
| 256 callers | 75 (63–80) | 82 (79–94) | 39 (39–39) | 53 (52–56) | 62 (61–73) |
| JSON batches | 392 (358–434) | 479 (364–516) | | 319 (308–356) | 457 (420–545) |
| Native batches | | 499 (425–507) | 373 (342–375) | | 471 (404–593) |
| Their CPU, µs; JSON for the release | 7.9 | 5.9 | 6.3 | 13.3 | 9.7 |
| Holds; JSON for the release | 121 (95–123) | 158 (154–180) | 123 (121–141) | 99 (93–118) | 142 (134–185) |
| One thread per node; four | | | | | 305 (255–309); 575 (461–626) |

TigerBeetle was built from source in release mode, and uses direct I/O. In two runs each, 2, 4 and 8 clients gave it 392, 389 and 408 in batches, 4 and 8 gave 134 and 164 with holds, and 1, 2 and 4 gave 38, 37 and 13 with
256 callers. The table uses the best of each. In that quieter series escrowd's batches reached 653 (633–672), at 4.8 µs. TigerBeetle did not run on the 32-core machine.
A last series on five cores, at `4148d191` and as busy, gave 573 (543–627) against 404 (399–448) in batches, at 5.3 µs. With 256 callers it gave 101 (99–115) against 26 (21–45), a range too wide for a ratio.

## Budgets, and what stands in the way

CPU per batched decision on three replicas, from two profiles on five cores, before the thread lock and the last changes to storage:

| Stage | µs | On the loop | Bare job |
| --- | --- | --- | --- |
| Client sockets, parsing, results | 0.5 | No | 0.3, with its peers' |
| Router | 0.4 | Yes | |
| Deciding | 1.3 | Yes | 0.25 |
| Index | 0.8 | 0.3 | 0.35 |
| Raft, WAL framing, applying, sending | 1.6 | Yes | 0.1 |
| Disk writes, peer reads, scheduler, GC | 1.7 | No | 0.3 |
| **Total** | **6.3** | **3.6** | **1.3** |

| Target | Reached | Limit | In the way |
| --- | --- | --- | --- |
| Batches, 3 times TigerBeetle | 1.3, 1.4 and 1.6 in three series | Three loops at 3.6 µs give 830,000/s. The bare job gives 1,750,000 | 1.2 million/s needs loops of 2.5 µs. On five cores it also needs 4.2 µs for nodes and client together, against 6.2 to 7.7 |
| 3 µs per decision | 4.8 to 5.9 on five cores, 7 to 10 on 32 | 1.3 | The profile is flat. A grant reads a pool's state in three objects and three maps, and each entry is copied at every layer. Data that crosses cores costs a third more on 32 |
| Holds, 2 times | 1.3 | About 2 grants: one record for the hold, and one for its end | A hold costs 3.6 grants. Its row is put, deleted and checkpointed on three replicas, and an expiry's lookup is not prefetched |
| 256 callers, 4 times | 2.1 | The bare job gives 243,000/s, or 6 times | The rate is 256 over the latency, so it needs 1.6 ms, against 2.8. It is 2.1 ms even on tmpfs, with loops that are half idle: a call passes about ten wakeups, and the costs of Raft and sockets are per commit |
| Four threads over one, 2.5 | 1.9 | 1 over the loop's share of the CPU, or about 1.8 | The loop's share must fall to 40%: followers should apply entries off the loop |
