# Where the on-sale's time goes

## The starting point: `443e1dfa` on 200 machines

200 separate two-core virtual machines in five sites, 30 to 150 ms apart, with 24 eight-core load machines. TLS, the Go client, `--ids pool`, no faults.
One run each, on one cluster, in the order of the columns. The machines' network was a user-space tunnel, which makes a packet far dearer than on real hardware, and their speeds varied.

*Peak* is `onsale-200` for 30 s. *Large pools* is the traffic of `onsale-1000` on these 200 nodes: plain grants that never sell out. *Record* is `record-burst`. The hot site has 52% of the attempts.

| | Peak | Large pools | Record at 30% | The same with reads | Record |
| --- | --- | --- | --- | --- | --- |
| Attempts/s; reads/s, thousands | 33; 0 | 1,000; 0 | 300; 0 | 300; 300 | 1,000; 0 |
| Limit of the duration: the last arrival, s | 30 | 30 | 38 | 38 | 38 |
| Half of the responses; 90%; the last, s | 17; 28; 31 | 16; 28; 42 | 17; 29; 48 | 21; 36; 60 | 35; 100; **147** |
| Wait with seats, p50; p99, ms | 7.5; 29 | 38; 408 | 43; 979 | 86; **28,180** | 831; **101,712** |
| Its limit: a bare 2-of-3 write at the hot site's rate | 4.7; 17 | 26; 60 | 8.0; 33 | 8.0; 33 | 26; 60 |
| p99.9 of all attempts, ms | 161 | **17,302** | **17,302** | 38,273 | 119,538 |
| Hot site, % of its cores: the node computing | 9 | 19 | 21 | 20 | 27 |
| The node's system calls | 6 | 12 | 9 | 11 | 9 |
| Sending and receiving outside the node | 27 | 42 | 42 | 44 | 39 |
| Idle with a disk write pending | 4 | 2 | 1 | 0 | 1 |
| Withheld by the host | 3 | 9 | 12 | 20 | 11 |
| Idle | 51 | 16 | 16 | 5 | 14 |
| A hot node's responses/s: mean (least, most) | 449 | 14,177 (4,344; 24,356) | 4,422 (2,623; 6,418) | 1,982 (771; 3,465) | 3,780 (1,294; 7,547) |
| Its threads that wait for a core | 0.3 | 1.3 | 1.3 | 1.6 | 1.2 |
| Per response: CPU in µs; rebalancing messages | 1,435; 0.18 | 93; 0.00 | 344; 2.7 | 403; 2.9 | 215; 2.8 |
| Elections | 5 | 11 | 30 | 25 | 334 |
| Holds that expired over 2 s late | 0 | 0 | 19 | 1 | 3,160 |

No run showed an oversell, a second outcome, a lost write or a false `sold_out`. In the last, at least 20 ids could not be read back within the timeout.
Shares are differences of `/proc/stat` and the process's times from second 5 to 28. "Outside the node" includes about 3 points of idle background work. The limit of the waits is the median of twelve load machines running `pathfloor`.
A throwaway script took the samples. It gave no finishing time per machine, because one part's read-back overlaps another's traffic.

### What stands in the way

1. **The machines are busy, not waiting.** A node gets 0.6 to 0.7 of a core, and packets take more than that. The record needs 17,700 responses/s from a hot node, so a response may cost it about 37 µs there. It costs 190.
2. **Overload lowers the goodput.** At the full rate a hot node responded less than at 30%. Confirms had a p99 of 69 s, which includes their time in the generator's queue.
3. **The long tail is one slow machine.** In *large pools*, the host withheld 23% from one node. It yielded its shard within 5 s, took it back 6 s later, and yielded again. Its neighbour then had 1.7 times the load.
   Over 1% of the hot site's attempts waited for seconds, up to 23, while no other site had a wait over 0.9 s. A shard has only two other nodes to go to, and moves whole.
4. **Reads stop sales.** They went straight to the nodes, one HTTPS exchange each, and 98% were incomplete: the aggregators cannot follow the changes.
5. **Setting up is slow.** Creating 130,000 pools took 124 s, and auditing them 62 s. Each creation logs a line at level info.

### A fifth of the cluster

Eight nodes per site at `--scale 0.2` have the same load per node, and fail in the same way. It needs three load machines in the hot site and one in each other, and a trial takes three minutes.
These are one run each of `record-burst` without reads, on one such cluster. It must sustain about 270,000 responses/s, or 310,000 if nothing sells out. Every run had late expiries.

| Build | Responses/s, thousands | A hot node's | CPU per response, µs | Hot site idle, % | With seats, p99, s |
| --- | --- | --- | --- | --- | --- |
| `443e1dfa` | 189 | 6,700 | 166 | 11 | 52 |
| A tuned prototype: one thread, an iteration every 8 ms | 233 | 11,400 | 93 | 31 | 28 |
| The same, two nodes per machine | 194 | | 131 | 9 | 46 |
| The same as the second, with 1,000 times the limits, so no rebalancing at all | 267 | 11,100 | 66 | 35 | 52 |

**Neither tuning nor a free protocol suffices alone.** Pacing the loop gained 70% in the hot site. A second loop per machine lost that again, probably to its extra packets. Without any rebalancing, holds still cost too much:
in that run's profile, applying rows took 17%, checkpoints 7%, expiries 7%, and system calls 19%. One thread also left a third of the machine idle.

## Making the table part of the report

`escrowd bench` and `benchmarks/steps.sh` now [print these tables](../docs/benchmarking.md#where-the-time-goes) themselves.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who reads a machine's counters | A sampler on each machine, whose record is merged | New series in `/metrics`: an older release lacks them, load machines have none, and an overloaded node misses its scrapes just when they matter |
| A shard's finishing time | The generator's last response for an id with that home | The node's counter of responses, which the read-back keeps raising |
| The limit | Each request's scheduled time, less the waits of the requests that it follows | The last arrival, which omits confirms; or the scheduled time, which a slow cluster delays |
| The window of the shares | From the start to 90% of the responses | Seconds 5 to 28, which miss most of an overloaded run |
| Which cores | Those that the sampled processes may use | All, which shows other work on a shared machine |

So new tables differ from the one above in two ways. The window is longer under overload. And the limit includes the read of each abandoned hold, 2 s after its expiry, which makes it about 42 s instead of 38 for `record-burst`.
The first run of `steps.sh` with samplers listed load machines as servers: a part's file `fra-1.pid` had a node's name. The tools have run only on local processes so far.

## Earlier: 200 nodes on one machine

One run each of `escrowd bench workloads/onsale-200.json` at `121a5fa5`, with `--scale 1` and `--scale 0.25`: 200 nodes in five sites, 400 shows, 60 s of arrivals.
**No separate machines were available.** All 200 processes and the load generator shared one 32-core AMD EPYC virtual machine and one disk, so the table shows that machine's limits.
[The record on-sale](record-on-sale.md) has runs on 200 machines. Both runs passed every check of the history.

Shares and cores are differences of `/proc/stat`, `/proc/diskstats`, and each thread's `schedstat` over 47 s in the middle of the load. The time inside a node is the mean of `escrowd_http_request_duration_seconds` at 16 nodes.

| Measure | 33,333 attempts/s | 8,333 attempts/s |
| --- | --- | --- |
| Duration, until the last response | 73 s | 61 s |
| Its limit: the arrivals, and one durable write | 60 s | 60 s |
| Half of the responses; 90%; 99.9% (if none waited: about 31, 54 and 60 s) | 44; 65; 69 s | 32; 55; 60 s |
| Long tail, from 90% to the last | 8 s | 6 s, all of it arrivals |
| An attempt's wait, p50; p99 | 1,688; 54,002 ms | 30; 170 ms |
| Its limit, p50: two round trips on loopback and one fsync, measured on the idle cluster | 1.1 ms | 0.9 ms |
| Ordinary shows in the hot site, p50; p90; last | 14.1; 40.1; 66.6 s | 32; 51; 350 ms |
| The same in the other four sites, worst of each | 0.62; 2.5; 13.4 s | 27; 41; 412 ms |
| Mean time of a grant inside a node, hot site; others | 50; 45 ms | 36; 35 ms |
| Cores: computing (user) | 45% | 32% |
| Cores: system calls, for sockets and the disk; delivering packets (softirq) | 27%; 8% | 22%; 6% |
| Cores: idle with disk writes pending; idle otherwise; withheld by the host | 2%; 17%; 2% | 2%; 35%; 3% |
| Node threads running; waiting for a core | 23; 119 | 18; 13 |
| Disk: busy time; writes per second; mean time of a write | 97%; 75,000; 0.41 ms | 96%; 64,000; 0.45 ms |
| Per response: CPU; fsyncs; peer messages | 774 µs; 0.90; 4.3 | 2,092 µs; 2.56; 7.7 |

The generator records requests and not nodes, so the phases are by response and by site. It has no finishing time for each node.

### Why the last ones were last

- **At the full rate they had more work.** The hot site has 52% of the attempts, but its 40 nodes got 5.1 of the nodes' 22.7 cores: the kernel shares a saturated machine by thread, not by demand.
  A grant spent only 50 ms inside a node. The rest of the wait was in the generator, which counted 1.2 million tries as `not_sent`, and whose own threads waited for a core almost three times as long as they ran.
- **At a quarter of the rate** the slowest 1% of ordinary attempts took 123 ms, about a round trip between sites. Of the attempts, 2% have bare ids, which need one.

### What stands in the way

The duration is within 1.22 times its limit, but a typical wait is 30 times its limit even at the lower rate. A quarter of the load still takes 80% of the CPU time and 85% of the disk writes, because each of 200 nodes
then flushes and sends almost every entry by itself. One disk and 32 cores pay that fixed cost 200 times, which separate machines would not. Which of the two causes the 35 ms inside a node was not separated. Nothing was optimized.
