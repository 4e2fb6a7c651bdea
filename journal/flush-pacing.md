# Flush pacing

[Pacing the event loop](loop-pacing.md) has replaced this mechanism.
The code of the last choice, in which a small batch waits for the commit, is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

## Problem

A batch costs four messages and three fsyncs whatever its size. On one-core machines, a bare 2-of-3 write
at 1,667 a second had a p99 of 25 to 38 ms when flushed at once, and 7 ms when flushed every 4 ms. On a
large machine a fixed 4 ms would use most of the 5 ms target.

## Options

Proposals are paced and the WAL is not: a follower's fsync is caused by a leader's batch, so delaying the
batch saves messages as well, and a wait is paid once.

`BenchmarkReplication` at 50,000 records a second over three hosts in one process, real disks, channels as
the network. Ranges of three alternated runs on a shared 32-core AMD EPYC machine with a load average of 16
to 22, at commit 1b97406. CPU is per record, over all replicas.

| Interval between batches | CPU, µs | fsyncs/s per node | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| *All cores* | | | | |
| None; 4 batches in flight | 44–51 | 2,651–3,047 | 0.70–0.81 | 2.1–4.2 |
| The commit latency, at most 4 ms | 34–40 | 2,574–3,232 | 0.79–0.97 | 2.0–4.0 |
| Twice that, at most 4 ms | 28–29 | 1,938–2,056 | 1.1–1.2 | 2.7–3.0 |
| 4 ms | 15–16 | 514–584 | 2.8–3.1 | 5.5–6.0 |
| *All three hosts on one core* | | | | |
| None | 13–14 | 892–1,139 | 2.1–2.8 | 6.1–9.4 |
| The commit latency | 10–13 | 841–984 | 2.7–2.9 | 18–29 |
| Twice that | 9–12 | 669–837 | 2.8–3.6 | 8.4–16 |
| 4 ms | 8–10 | 473–641 | 3.5–4.1 | 13–18 |

## First choice: pace each leader

The interval follows the smoothed commit latency, with a burst of one batch. A single caller is never
delayed, since its next batch follows its last commit. A fast machine stays under 1 ms, and a saturated one
approaches 4 ms with no configuration. A batch of 64 KiB is not paced.

The wrong guess was that pacing would lower the p99 on one core. Here it saved about a fifth of the CPU and
the p99 was worse in all three runs. The core was shared with other jobs, and the benchmark has no TCP, TLS
or HTTP to compete for it, so this neither confirms nor refutes the one-core figures above. The choice rests
on the CPU saved, at a cost of about 0.1 ms at the median when cores are free.

With the whole product in the path, that cost was 0.3 to 0.4 ms, since a timer has a resolution of 1 ms.
Pacing therefore starts only at a commit latency of 2 ms: see `journal/thread-wakeups.md`.

## On saturated machines

Five sites of 40 one-core machines each took 433 HTTP requests/s per node, with another setting in each site. The
second run rotated the settings.

| Interval | p50, ms | p99, ms | Disk writes/s per node |
| --- | --- | --- | --- |
| The commit latency, at most 4 ms | 48, 43 | 522, 676 | 755, 899 |
| The same, at most 8 ms | 44, 41 | 1,278, 520 | 712, 706 |
| The same, at most 16 ms | 36, 45 | 655, 557 | 746, 646 |
| Twice the latency, at most 16 ms | 40, 31 | 1,016, 418 | 645, 566 |
| Twice the latency, at most 32 ms, no burst | 28, 30 | 293, 272 | 569, 536 |

**Wrong guess: the cap was the limit.** An interval equal to the latency leaves the pipeline always busy, so a
higher cap gains nothing. The last row would, however, halve the rate of a lone caller on a slow disk. The
interval therefore grows only with the latency above 7 ms and above twice its minimum, which is queueing.
A first threshold of 4 ms mistook the jitter of a test's network for that.

On `onsale-200`, in three alternating runs, this rule alone took the ordinary p99 from 180–187 ms to 147–173 ms.
That is less than the table promised, since only one site in five is saturated.

## Second choice: pace each node's WAL

**Wrong guess: pacing proposals is enough.** A node also follows two other leaders, whose batches arrive at other times, and each
caused an fsync and a message of its own. One paced flush per node carries all three. Three sites of 21 one-core machines took 433
requests/s per node through the Go client. A bare 2-of-3 write had a p99 of 12.7 to 14.5 ms there. Commit `f207aad` has the switches.

| Variant | p99, ms | Per response |
| --- | --- | --- |
| No pacing | 33–37 | |
| Each leader is paced | 22.8–27.0 | 1.4–1.5 fsyncs, 2.3–2.5 messages, 507–521 µs |
| One flush per node every 3 ms | 15.8–19.8 | 0.61 fsyncs, 1.8 messages, 430–470 µs |
| Every 5 ms | 18.0–24.4 | |
| Copysets of three nodes, unpaced | 24.1–26.4 | |
| Copysets, 3 ms | 15.5–17.9 | |
| Commit on any two disks, 3 ms | 16.5–17.8 | |

Copysets and committing without the leader's disk gained nothing beyond the noise, and were dropped. Plain HTTP went from 98–120 ms to
76–98 ms, at an interval of 7 ms.

The interval is five times the flush latency above its minimum, from 2 to 8 ms. Three regressions each added a condition:

- A site at 100 requests/s per node went from 11 to 15 ms. Idle time now earns credit, so only a sustained rate is paced.
- `onsale-15` on an idle machine went from 3.4 to 5.3 ms. Pacing now needs a machine that is over 40% busy, with under four idle cores.
- 256 callers on a saturated machine fell to 23,000/s. Batches of 4 KiB are not paced, which gave 29,000 to 35,000/s.

The excess latency was 0.5 to 0.6 ms at every load, so it was a weak signal. The CPU condition read `/proc/stat`, which in a container
describes the host.

## Choice: a small batch waits for the commit in flight

This is Nagle's algorithm. The commit latency already contains every kind of queueing, a CPU quota included, so the rule needs no meter and no
timer. It became possible once a batch went to [one follower](third-copy.md): a node then follows about one busy leader, and not two.

Half of setup B: two sites of five four-core machines with 20 nodes each, one hot, at the on-sale's rates per node, for 14 s with TLS.
These are single runs in this order, and the machines sped up during the series: the floor's p99 was 13 before it and 11.5 to 15 after.

| Appends go to | A small batch waits for | p50, p99, ms | CPU per response, µs | fsyncs |
| --- | --- | --- | --- | --- |
| Both followers | The paced flush | 7.7, 20.5 | 715 | 1.33 |
| | Nothing | 7.1, 18.9 | 764 | 1.82 |
| | The commit | 8.2, 20.9 | 719 | 1.55 |
| One follower | Nothing | 7.8, 18.0 | 702 | 1.51 |
| | **The commit** | 7.7, 19.1 | 633 | 1.19 |
| | The commit, or a timer at the mean latency | 7.9, 19.3 | 656 | 1.26 |

**Wrong guess: a timer would keep a slow commit from doubling the tail.** It only added wake-ups. A size does that instead: a batch that is
large enough leaves at once. With [few active shards](active-shards.md), on other machines:

| Records that make a batch large enough | p50, p99, ms | CPU, µs | p99 inside the node in the cold site, ms |
| --- | --- | --- | --- |
| Any | 5.0, 12.5 | 553 | 5.4 |
| **512 bytes** | 5.5, 11.6; 6.2, 12.9 | 530; 511 | 6.5; 8.0 |
| 2 KiB | 5.5, 11.5 | 503 | 7.1 |

So the rule by itself saves 6 to 10% of the CPU and a quarter of the fsyncs, and costs about 0.5 ms at the median. Where commits take under 3 ms it
[gains less than it costs](cpu-per-response.md#the-local-on-sales-p99), and is off.

Twelve one-core nodes at the hot site's rates, one run of each, as p99 in ms:

| | Go client | Ten times the rate | Plain HTTP | Twice the rate |
| --- | --- | --- | --- | --- |
| Paced flushes | 15.9 | 105 | 48 | 905 |
| The commit | 15.7 | 114 | 54 | 643 |

Plain HTTP makes 1.11 fsyncs per response instead of 0.73, since followers no longer wait. Its CPU rose by 3%.

## Machines of several cores

The pacer's threshold of 40% load came from one-core machines. On two-core machines that were 65% busy, a confirm had a p50 of 18 ms and a p99 of 60, against the bare job's 7 and 21. A paced commit waits up to 8 ms at the leader and
again at a follower, which would explain that. In the simulator's `onsale-15`, the p99 with and without pacing was 7.9 and 4.7 ms on one core per node, 8.5 and 6.6 on 0.35, equal on 0.25, and 15.5 and 18.3 on 0.18.

**Wrong guess: the pacer is what doubles the floor.** On 80 two-core machines at 100,000 attempts/s, one run with a threshold of 85% had an ordinary p99 of 104 ms against 109 and 117, and a confirm's p50 was 11.2 against 11.6
and 12.8. It made 0.85 fsyncs per response instead of 0.45, and took 8% more CPU. The threshold stays, and the rest of the distance to the floor is unexplained.
