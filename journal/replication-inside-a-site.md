# A share is replicated inside its site

## Problem

The requirements give each server a durable share of rights. They also say that a server paused for 60 s may
hold 3% of a show, that reassigning those rights oversells, and that never reclaiming them undersells.
The same disk holds the outcomes of the ids decided there, so a retry cannot be answered without it.

Nobody else knows how much of its share a silent server has sold. No timeout can reveal that.

## Options

1. **One disk per share, wait for the server.** This is the published protocol, and the cheapest. A
   paused server strands its share and its ids, and a lost disk loses acknowledged grants. While the
   share is stranded no other shard can prove `sold_out`, so every buyer gets a `503`.
2. **Lease the share.** When the lease ends the server stops selling, but the count that it had sold
   is still only on its disk. A lease suits a rate, which renews, and not seats. It would also make
   "no oversell" depend on clocks.
3. **Report each sale to a second server before answering.** The second server can then take over, but
   it must first fence the paused one, and the two must agree on who is current after a split. That
   takes a third server, and is consensus written again.
4. **A Raft group across sites.** It survives the loss of a site, but each grant waits 30 to 150 ms, and
   a cut-off site cannot sell. Those are the two things that escrow is for.
5. **A Raft group of three hosts in one site.** The leader still spends without asking another shard.

## Choice

The fifth. A paused leader is replaced together with its rights and its ids, and when it wakes it cannot
commit, so it cannot sell. Reclaiming a share needs no protocol of its own and no clock. In the
simulated site the slowest of 30 failovers took 383 ms.

The first option remains as `replicas = 1`, which runs the same code with a group of one.

`BenchmarkReplication` compares the two on real disks, with three hosts in one process. These are ranges of
three alternated runs on a shared 32-core AMD EPYC machine with one disk and a load average of 50.

| Records/s | Replicas | CPU per record, µs | p50 wait, ms | p99 wait, ms |
| --- | --- | --- | --- | --- |
| 500 | 1 | 269–340 | 1.3–1.4 | 2.5–3.3 |
| 500 | 3 | 527–640 | 1.4–1.7 | 3.0–4.0 |
| 50,000 | 1 | 18–21 | 1.2–1.4 | 3.8–4.2 |
| 50,000 | 3 | 26–29 | 1.5–1.7 | 5.5–6.1 |
| 500,000 | 1 | 3.3 | 2.0–2.3 | 6.3–7.9 |
| 500,000 | 3 | 4.9–5.1 | 5.0–6.5 | 37–46 |

Three copies cost 1.4 to 2 times the CPU. In three earlier runs, with the disk saturated by other jobs, they
could not hold the highest rate (321,000 to 465,000 a second), and one copy could.

End to end, with three processes on an idle machine (`benchmarks/peers/run.sh copies`, ranges of three
alternated runs), one copy is 1.55 to 1.6 times as fast at the median.

| Load | Replicas | Thousands/s | p50, ms | p99, ms | CPU per decision, µs |
| --- | --- | --- | --- | --- | --- |
| 256 callers | 1 | 134–144 | 1.7 | 3.9–4.3 | 15 |
| 256 callers | 3 | 92–94 | 2.7 | 5.0–5.2 | 32 |
| Batches | 1 | 962–1,036 | 12 | 19–21 | 4.3 |
| Batches | 3 | 617–646 | 20 | 29–31 | 6.7 |

What it does not cover: a site that loses all its disks loses its shares and its ids.

## Keeping it cheap

- The replicas of a site form a ring, so a node has four partners however large the site is.
- A node's replicas share one WAL and one fsync, and their messages to one partner share a packet.
- The Raft library announces each commit with an empty append, and followers acknowledge it. Dropping
  those leaves 4 messages per batch instead of 8. The commit index is not synced by itself either, which
  leaves 3 fsyncs instead of 6. A test pins both counts.
- Followers store bytes and run no ledger logic ([physical-replication.md](physical-replication.md)).

## Snapshots

The library's snapshot is one message, and a shard's outcomes reach gigabytes. The record log is
append-only and identical on every replica, so a follower pulls the suffix that it lacks, and only then
asks for the rows. The leader thus retains its Raft log for the last second of a transfer and not for
all of it.

The first design froze a follower's log during a transfer, because its records were then ahead of its
rows. That deadlocks: if the leader dies, the new one may have applied less than the follower has
fetched, and cannot commit without it. Now a follower skips the puts that its record log already holds,
so a transfer can be abandoned at any point.

One chunk is in flight at a time. `BenchmarkRebuild` rebuilt a replica while the site kept writing
500,000 records a second, one run each on a busy machine:

| Chunk | Time | Size at the end |
| --- | --- | --- |
| 1 MiB | 24 s | 1,154 MiB |
| 256 KiB | 46 s | 1,464 MiB |

The smaller chunk blocks the follower's event loop for less time, but outruns the leader by too little.

On one-core machines, however, three rebuilds at full speed made attempts wait up to 1.6 s. The follower now
pauses after a slow chunk, and asks for a small one next. The first version paused whenever the gap had
shrunk at all, and a review showed that each pause then lost what the chunk before had gained: a gap of
100 MiB grew to 300. It now pauses only after a net gain since the last pause.
