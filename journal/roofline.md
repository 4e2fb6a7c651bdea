# Roofline

The code of the appends to one follower is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

## What an answer must cost

A refusal from a leased bound is stored like a grant, so both have the same path: one HTTP exchange, one
index lookup, three index inserts, and a share of one batch. A batch is 4 messages and 3 durable writes,
whatever its size. A request that enters at another node adds 2 messages. A grant also changes its pool's
row, once per batch.

The parts were measured alone before the project, on the same kind of 32-core virtual machine.

| Part | Wait, µs | CPU when threads sleep between calls, µs | CPU when they do not |
| --- | --- | --- | --- |
| HTTP exchange, fasthttp | 99 | 72 | 21 |
| TCP round trip | 93 | 63 | 10 |
| Durable 4 KiB write | 139 | 99 | |
| Raft entry, three replicas | | 16 | 1.7 in groups of 64 |

The disk completes 21,000 durable writes a second for 15 writers.

## Against the measurements

| Load | Decisions per batch | Messages per decision | fsyncs | Floor of CPU, µs | Measured | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| One caller | 1 | 4 | 3 | 511 | 708 | Wake-ups: 0.8 ms against a floor of 0.33 |
| `onsale-15` | About 1 | | | 511, and 63 if forwarded | 620–670 | Wake-ups, and one disk for 15 nodes |
| 256 callers | 26 | 0.15 | 0.07 | 20 + 4 | 33 | 256 ÷ latency, where the latency is 2.8 ms |
| Batches | About 1,000 | 0.004 | 0.002 | 4 | 6.8 | The event loop, 87% busy |

The floor of a batch is 72 + 2 × 63 + 3 × 99 + 16 = 511 µs. The floor of a decision in a batch is 0.55 µs
to parse and render, and 1.15 µs in each of three record stores. One caller's wait cannot be below
99 + 93 + 139 µs.

CPU is thus within 1.2 to 1.7 times the sum of the parts at every load. Latency is further off: each of
about ten hand-offs between threads and processes starts on a halted virtual core. Polling instead of
sleeping would remove that, at the price of whole cores on a node that must idle at 1%, and was not built.

On the on-sale the disk is close too. Every answer needs up to 3 writes, so 10,000 answers a second
fit under 21,000 writes only because a node's replicas share a flush.

## What is left in batches

A profile of the loop at about 40 million outcomes:

| Work | Share |
| --- | --- |
| Index inserts, without growth | 19% |
| Growing index tables, mostly `mmap` | 14% |
| The leader's lookup, one cache miss | 11% |
| The rest of the decision | 18% |
| Rows, checksums, hashing, sockets and routing | 38% |

Only one core per node does this work, and it applies all three replicas. More nodes add loops; a loop
per replica would lose the shared flush. [throughput.md](throughput.md) has the changes that were tried.

## Packets on one core

On a one-core virtual machine at 433 requests/s, the node takes 19 to 26% of the core and the user-space network tunnel 13 to 19%.
The machine is 49 to 67% busy in all. Little is batched at that rate, so the cost is per packet and per fsync, and the waits are
queueing for the core. On 200 such machines a response through the Go client costs 3.3 to 3.6 peer messages and 1.7 to 1.9 fsyncs,
averaged over one hot and four lightly loaded sites. Its p99 was 0.95 to 1.13 times that of a bare 2-of-3 write in the same series.
Plain HTTP adds a forwarding hop and unbatched packets, and was 3.8 to 6.1 times the floor.

## The on-sale in wake-ups, packets and fsyncs

`perf` ran on four-core virtual machines with four one-thread nodes each and TLS. The profile is flat: the costliest function, the
virtual disk's doorbell, has 5 to 7%. The same code is about ten times slower than in batches, presumably because each wake-up starts with
cold caches. These are rounded estimates from the profile's shares and the counts of system calls:

| Event | CPU, µs |
| --- | --- |
| A wake-up, with its read and one loop iteration | 60 |
| A packet sent | 35 |
| An fsync submitted | 55 |

| Unit | Wake-ups | Packets | fsyncs | Sum, µs |
| --- | --- | --- | --- | --- |
| A request, with 55 µs to parse, decide and store it | 1 | 1 | | 150 |
| A batch to both followers | 7 | 4 | 3 | 725 |
| A batch to [one follower](third-copy.md) | 4 | 2 | 2 | 420 |

Runs that differ only in their number of batches give 350 µs for the last row. No acknowledged write can have fewer packets or fsyncs,
and only one of its wake-ups, the leader's for its own disk, could be saved. What is left is the number of batches. A leader that
[waits for its commit](flush-pacing.md) makes about 400 a second however busy it is, so each [active shard](active-shards.md) costs 0.14 cores.

With five active shards in each site, the peak's floor is thus 150 + 110 = 260 µs per response, plus the [idle cost](cpu-per-response.md#idle-nodes)
of 200 nodes.

On one core the limit is the clients' packets. At thirty times the peak, [coalesced](client-batching.md#coalescing-on-a-stream) to a few per round trip, a
response costs its nodes 28 µs, and the tunnel about 11 more. At 13,000 a second that is half of the core, and the hypervisor took up to a fifth.
