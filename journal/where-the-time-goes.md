# Where the on-sale's time goes on 200 nodes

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

## Why the last ones were last

- **At the full rate they had more work.** The hot site has 52% of the attempts, but its 40 nodes got 5.1 of the nodes' 22.7 cores: the kernel shares a saturated machine by thread, not by demand.
  A grant spent only 50 ms inside a node. The rest of the wait was in the generator, which counted 1.2 million tries as `not_sent`, and whose own threads waited for a core almost three times as long as they ran.
- **At a quarter of the rate** the slowest 1% of ordinary attempts took 123 ms, about a round trip between sites. Of the attempts, 2% have bare ids, which need one.

## What stands in the way

The duration is within 1.22 times its limit, but a typical wait is 30 times its limit even at the lower rate. A quarter of the load still takes 80% of the CPU time and 85% of the disk writes, because each of 200 nodes
then flushes and sends almost every entry by itself. One disk and 32 cores pay that fixed cost 200 times, which separate machines would not. Which of the two causes the 35 ms inside a node was not separated. Nothing was optimized.
