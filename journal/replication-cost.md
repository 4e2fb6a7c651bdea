# The background cost of replication

The code of idle shards and the deferred third copy is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

## Problem

On small machines a packet costs about 110 µs over both ends. Every node sent 40 packets a second without any write, so 20 nodes on one
machine sent 800. With ids by pool, four in five of 1,000 shards are idle.

## Each change's gain

`BenchmarkReplicationCost`: 200 simulated nodes in five sites, 1 ms disks, Poisson writes that involve no other shard. Each cell is
packets; wake-ups; fsyncs, per shard and second. On 1,000 nodes, the packets at 0 and 30 writes were within 1% of these. Wake-ups include timers
that fire early, which the simulator then did not move back.

| Writes per second | 0 | 0.2 | 2 | 30 | 200 |
| --- | --- | --- | --- | --- | --- |
| Before | 40; 41; 0 | 44; 47; 2.1 | 62; 80; 14 | 164; 306; 96 | 730; 1,463; 403 |
| [One follower at once](third-copy.md) | 40; 40; 0 | 44; 47; 2.3 | 60; 78; 13 | 118; 269; 75 | 459; 1,184; 361 |
| **Also idle shards** | 8; 10; 0 | 12; 16; 1.9 | 30; 48; 11 | 116; 277; 79 | 457; 1,191; 364 |
| Also fewer local reports (not kept) | 8; 10; 0 | 11; 15; 1.3 | 21; 39; 8.5 | 107; 265; 75 | 448; 1,181; 362 |

A lone write now costs two packets and two fsyncs before its response, which is the minimum. Its third copy shares a heartbeat's packets.
What remains is its report to nine witnesses: 18 packets and nine fsyncs, at most once a second. Appends that only announce the commit index
were already dropped.

Twenty idle real nodes in two sites, on a busy machine, each used 0.50 to 0.60% of a core in three runs, alternating with 1.59 to 1.88% at `8ae7aad`.
Those builds also differ in other ways.

## Idle shards

| Option | Packets a second | Failover without a waiting call | Verdict |
| --- | --- | --- | --- |
| No heartbeats, and followers that wake on demand | 0 | Never | Breaks the takeover within 1 s, and holds would not expire |
| One follower every 200 ms, the other every second | 12, computed | 0.5 s | Needs two sets of timeouts |
| **Both every 500 ms** | 8 | 0.8 s | Chosen |

A standby copy, a leader query or a late route of its own makes a follower wake the leader, which then has 100 ms to respond. With that, a remote
caller's first result after an idle leader was cut off came in 356 and 435 ms, against 355 and 359 before. A caller in the same site sends no standby
copies, so it can wait the full 0.8 s.

- The failure detectors' clock omits a node's stalls. Scheduling idle ticks by it made a node that stops for 200 of every 300 ms late enough to be deposed.
- A sleeping follower cannot tell its own stall from its sleep. So its first deadline only wakes the leader, and the last 100 ms start from then.
- A follower that had just been credited with the idle time counted as having responded, so a dead one was never replaced. A directed test found it.

## Reports to local witnesses

Commit 4d634b6 reports commits to local witnesses only while a remote one has not confirmed them. By the cost of a report, about 350 µs, that saves
under 2% of the CPU at the peak. It was reverted, because slow links between sites then add nine packets a second to every node.

## Failover

The longest wait after a pause, kill or power loss, in the simulator: ten shards with 2,000 attempts a second on one pool, sites 150 ms apart.
The failed node led the pool's broker, its neighbor or another shard, before, during or after the sell-out, with five seeds each.

| Caller | Pause | Power loss | Kill |
| --- | --- | --- | --- |
| Same site | 366 | 366 | 394 |
| Another site | 482 | 473 | 442 |

The simulator reports a closed connection up to 1 s late, so its kills are slower than real ones.

## Why 19 lost quorums recover later than they did

After the heal they took 240 to 266 ms at `8ae7aad`, and 379 to 665 since the [probe budget](probe-budget.md). The cause is that budget, and not Raft. A shard is
usable once its own leader has responded to a query, and 19 routes share ten queries a second. For two seeds, 382 and 605 ms fell to 379 and 405
without that limit, and to 261 and 386 with a query every 50 ms too. The second change added 40% to the probes on slow links, so neither was kept.
