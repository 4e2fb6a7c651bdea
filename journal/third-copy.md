# Appending to both followers, or batching the third copy

The code of the second attempt is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted). [The third](#the-third-attempt-which-is-kept) is in use.

## Problem

A commit needs the leader's disk and one follower's. Sending every batch to the second follower at once
costs two more messages and one more fsync, in exchange for the faster of two answers.

## The first attempt

Commit 896673b holds the last follower's appends for up to 20 ms, and sends them after 3 ms if the batch
has not committed. Three alternating runs of `onsale-15` against its parent, on a 32-core virtual machine:

| | Both at once | Third copy batched |
| --- | --- | --- |
| Ordinary p99, ms | 3.82, 4.74, 3.42 | 4.99, 3.62, 3.33 |
| Hot p99, ms | 4.32, 6.62, 4.19 | 6.11, 4.38, 4.03 |
| CPU per answer, µs | 762, 792, 760 | 762, 754, 729 |
| Peer messages per answer | 4.38, 4.24, 4.40 | 3.80, 3.94, 3.99 |
| Fsyncs per answer | 1.68, 1.59, 1.70 | 1.50, 1.60, 1.66 |

The worst run of each coincided with the host taking CPU away.

It was not kept. The waits are indistinguishable, and batching saves a tenth of the messages and at most 4%
of the CPU. For that it adds a timer, leaves acknowledged grants on only two disks for 20 ms, and makes
the last follower's log too short to win an election.

The guess was a third fewer fsyncs. But a node's three replicas already share one log, so most of the
third copy's writes were riding on a flush that happened anyway.

## The second attempt

Two things were wrong with the first. At about 100 batches a second, 20 ms merges only two. And in a site of three nodes every packet and fsync is
already shared, unlike in a ring of 40. The third copy now waits for the next heartbeat, whose packets it shares, as one merged append.
[replication-cost.md](replication-cost.md) has its counts in the simulator. On real machines, without flush pacing:

| | Both at once | One at once |
| --- | --- | --- |
| 40 nodes on four-core machines, one adjacent run each: ordinary p99, ms | 18.9 | 18.0 |
| CPU in µs; messages; fsyncs, per response | 764; 3.29; 1.82 | 702; 1.99; 1.51 |
| `onsale-15` on a quiet machine, three runs: p99, ms | 4.2–5.0 | 3.85–3.92 |
| CPU per response, µs | 695–725 | 596–627 |

A commit no longer takes the faster of two followers, which adds 0.6 to 1.2 ms to its p99. An acknowledged write is on only two disks for up to a
heartbeat interval.

- **The hedge timeout tracks a quantile.** A fixed one would double the packets whenever the machines are slow. This one grows by a quarter when it
  expires and otherwise shrinks by a fortieth, so it expires for a tenth of the batches at any latency.
- **Choosing the primary only by races was uneven.** Nodes sent 97 to 151 packets a second, depending on how many shards had chosen them. Each tick
  now restores the next node of the ring if it was prompt.
- **One sample per tick hid a mildly slow node.** One that stalled for 25 of every 115 ms kept its shard. A follower whose longest recent sample is far
  above the commits' now gets every batch.
- **The planned gap lengthened every election timeout to 350 ms**, since the roles alternate. Each message now names the primary, and a follower
  discounts that gap. The primary also campaigns first, because it has the longest log.

## The third attempt, which is kept

The merge dropped the second attempt because the third copy lagged by a heartbeat or more. This one limits the slower follower to 100 appends a second, with a credit of five. It needs no hedge timer,
no ring order and no change to elections, since no gap exceeds 10 ms. The primary is whichever voter last acknowledged an entry first.

Three alternating runs on an idle 32-core virtual machine, before the credit was added. Waits are in ms, and the rest is per response.

| Load | Interval | Ordinary p50 | p99 | CPU, µs | Packets |
| --- | --- | --- | --- | --- | --- |
| `onsale-15` for 5 s | None | 3.01, 2.83, 2.96 | 5.76, 5.47, 5.63 | 738, 769, 759 | 4.0 |
| | **10 ms** | 2.99, 2.94, 3.25 | 5.66, 5.92, 6.56 | 685, 678, 702 | 3.0 |
| | 30 ms | 2.93, 2.85, 2.93 | 5.79, 5.79, 5.63 | 645, 658, 666 | 2.8 |
| `record-burst-15` at 19,500 attempts/s for 4 s, without reads or faults, and with holds of 2 s | None | 4.45, 4.54, 4.13 | 12.5, 11.5, 10.2 | 543, 534, 540 | 2.7 |
| | **10 ms** | 4.35, 3.90, 3.84 | 11.3, 9.54, 8.83 | 481, 489, 482 | 2.0 |
| `light-load` at 4,000/s for 3 s, with three nodes and the generator on four cores | None | 2.22, 1.86, 2.32 | 5.21, 4.09, 5.38 | 541, 532, 549 | 3.9 |
| | **10 ms** | 1.80, 1.94, 1.81 | 4.16, 4.83, 3.81 | 474, 475, 489 | 2.9 |

The host withheld 6 CPU-seconds around the run with 6.56. So the rule saves a tenth of the CPU and a quarter of the packets. It shortens the waits where the CPU is the limit, and not where the disk is.
30 ms would save 4% more, and triple the cost of a stalled primary.

With the credit, three alternating pairs of the full `onsale-15` had p99s of 20.6, 16.9 and 6.11 ms before, and 10.9, 9.92 and 5.47 after. The host withheld 56, 54 and 5 CPU-seconds from the former and 15, 16 and 0.4
from the latter, so they compare no waits. In the quiet pair a response took 758 and 680 µs, and 3.96 and 3.05 packets. Slow disks and one-core nodes were only simulated.

**Cost:** a follower lags more often when a site stops. The [repair of damaged logs](../docs/runbook.md#damaged-disks) then needs all three voters, unless it starts with the two that hold the last commit.

**Wrong guess: a third fewer appends would relieve the on-sale's one disk.** Synced writes fell only from 2.5 to 2.25 per response. Each node is nearly always flushing, so it merely flushes smaller frames.

**Without the credit, `TestSlownessCreatesNoPackets` failed.** At 30 batches a second, some appends were merged, which took the worst node's ratio of slow to healthy packets from 1.18 to 1.26. So light a load has little
to save, and with the credit it keeps the faster of two followers.
