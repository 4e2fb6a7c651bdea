# Election timing

## Problem

Four requirements conflict. A failed leader must be replaced within about 600 ms, so that no buyer waits
1 s. An idle node must use under 1% of a core. CPU starvation and slow disks must not cause elections. A
simulation must replay from its seed, but the library draws timeouts from `crypto/rand`.

## Options

- **Tick the library everywhere.** Its timeout is uniform in [T, 2T], so a 600 ms bound needs T under
  300 ms with room for a split vote. It is not reproducible.
- **Replace `crypto/rand` in tests.** That is process-wide, so seeds could not run in parallel.
- **Tick only leaders, and call `Campaign` from our own timer** (chosen). A leader's tick is deterministic,
  and provides heartbeats and the quorum check. A follower that is never ticked would keep its leader
  lease forever, so it calls `ForgetLeader` when a vote request arrives after 250 ms of silence.

## Values

| Value | Reason |
| --- | --- |
| Heartbeat every 100 ms | Each costs a wake-up, a send and a receive per partner. 50 ms would double an idle node's work. |
| Timeout 350 ms | Two heartbeats can be lost and the third be 50 ms late. |
| 80 ms per rank, and 0 to 20 ms of jitter unless a leader has just been heard | Both followers last heard the leader at the same instant. Ranks separate them by more than an election's two fsyncs, where random timeouts sometimes would not. |

In the simulated site, with fsyncs and messages of up to 1 ms, the slowest of 30 crashes took 383 ms from
the fault to the next acknowledged write, and none split the vote. Pauses gave the same figure.

An idle node of a three-node site first made about 50 socket writes a second. Holding each heartbeat response
until the next tick, or the next message to that node, left about 33. Its CPU was 1.4 to 1.9% of a core in
four 10 s runs, against 1.7 and 2.5% before, on a busy machine and with the transport's own timers included.
That still misses the 1% target.

## A closed connection

A process that is killed closes its connections, so its followers need not wait for the timeout. On that
news they end the leader's lease and campaign after 2 ms plus their rank's delay. A false report at one
follower costs one pre-vote, which the other rejects. On `workloads/kill-in-hot-site.json`, three
alternating runs, the hot show's p99 fell from 205, 210 and 449 ms to 36, 46 and 38 ms. A pause or a power
loss closes nothing and still takes the full timeout.

## Stalls

PreVote protects the leader from one stalled follower. It does not help when a whole machine or hypervisor
stalls, because both followers then time out together. Comparing a timer's deadline with the time at which
it fired does not work either: a stall that ends just after the deadline looks punctual.

Instead the node wakes every 100 ms, and its failure detectors run on a clock to which one gap between
events adds at most 150 ms. After any stall a follower has counted at most 250 ms of silence. The same clock
keeps a leader that was paused from demoting the voters that it could not hear.

## Slow disks

Heartbeats never wait for a disk. An election does, twice, and with a fixed timeout it would restart
forever once an fsync takes longer than that. So the timer stops while the node awaits its own fsync,
restarts when its vote or request leaves, and doubles after each failed term, up to 2.8 s.

A leader whose own disk stalled for 0.4 s yielded, but only to a follower that was prompt before and during
the stall. Without that condition a site of equally slow disks would pass leadership around. A fallback
that yielded after any 5 s stall did just that in a test with fsyncs of up to 3 s, since a write can wait for two.
The comparison in [slow-nodes.md](slow-nodes.md) has replaced these rules.

## Hand-over

The leader stops proposing, and the successor campaigns once it has acknowledged the last entry, so no
batch is lost. A follower that cannot lead (recovering, drained, shutting down) says so in its heartbeat
response. Otherwise each attempt would block proposals until its 200 ms timeout.

## Where a failover's time goes

`TestFailoverWaits` cuts the power of a hot pool's broker, with 3 ms disks and sites 150 ms apart. Median and maximum of 40 seeds, in ms:

| Version | Fault to new leader | Longest local call to that shard | To other shards, which need its units | From another site |
| --- | --- | --- | --- | --- |
| Fixed timeout of 350 ms | 373, 387 | 382, 409 | 163, 288 | 658, 751 |
| 250 ms plus the leader's longest recent gap | 294, 336 | 303, 350 | 46, 178 | 608, 750 |
| Standby copies, sent once the route is probed | 295, 329 | 301, 344 | 43, 168 | 459, 574 |
| Sent once the call is 250 ms old (also with paced flushes) | 301, 329 | 323, 343 | 62, 269 | 436, 477 |

- **Detection was nearly all of a local wait.** Of the 350 ms, 100 were the heartbeat interval, which a busy leader does not need. A follower
  now adds the longest recent gap between its leader's messages instead, up to 100 ms. So a machine with 50 ms stalls gets 300 ms, and
  an idle or starved one keeps 350.
- **A remote caller lost a round trip** to learning the new leader. It now sends copies to the shard's founding replicas, which hold them
  for 500 ms and execute them if elected. Probing began too late for this, because responses in flight restart its timer.
- **The first campaign needs no jitter,** since both followers exclude the same leader from their ranks. With it, 2 of 100 seeds exceeded the test's 500 ms,
  so any change of schedules could fail CI. Without it, the median and maximum of 100 seeds fell from 313 and 334 to 300 and 327 for the election,
  from 337 and 378 to 323 and 352 for a local call, and from 450 and 505 to 443 and 487 from another site.
- If the first-ranked follower has the shorter log, the other campaigns at once instead of 80 ms later.
- **Wrong guess:** that shards would need to repeat their demands as soon as a broker changes. Their own units cover most of the gap.

On 20 processes in five sites (one shared machine, load average 26 to 38 on 32 cores, data in `/dev/shm`, the Go client, hashed ids), the
longest waits of three alternating runs were as follows. The builds also differ in flush pacing.

| | Pause, local ids | Kill, local ids | Either, ids of another site |
| --- | --- | --- | --- |
| Before (`48f4d0f`) | 354, 367, 362 | 96, 154, 103 | 561, 602, 594 |
| After | 274, 276, 274 | 86, 86, 120 | 420, 422, 430 |

In one run of ten nodes at `48f4d0f` with a kill for 22 s, each second's p99 was 3.7 to 10.5 ms before it, 4.4 to 8.6 around the rebuild, and up to
17.2 at the return. Those shards were small.

A call whose gateway, and not its leader, has failed is still repeated only after 500 ms.
