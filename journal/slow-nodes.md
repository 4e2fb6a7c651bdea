# Slow nodes

## Problem

A node that stalls for less than the election timeout kept its shard. With one of ten nodes stopped for 200 of every 300 ms,
the p99 of hashed ids was 170 ms instead of 2 to 5. Only a disk that stalled for 0.4 s moved leadership.

Moving it too readily also costs: the receiver leads two shards, and each change can block a sold-out pool's releases for 2 s.

## Options

The first two were rejected on paper.

- **A node measures itself.** It sees its own stalls and fsyncs, but not whether a slow round trip is its network or a peer's.
  Once it leads nothing, it has no commit latency by which to judge a return.
- **Followers ping their leader.** That adds packets, and says nothing about its disk.
- **Leaders time their followers' acknowledgements** (chosen). Every node follows about two shards, and an acknowledgement
  needs its network, CPU and disk. The figure travels in heartbeats, so it costs no packet. A measurement includes the observer's own
  delays, so a node takes the lowest that it is told.

A sample is the longest wait in one 100 ms tick, and a window has 15. The mean would hide a stop of 20 in every 120 ms,
which adds 1.7 ms to it, and the maximum would react to one stall. A leader compares its median with a follower's upper quartile. A
return needs the opposite comparison to fail, so leadership stays where it is in between. The margin of 12 ms lies between a paced
flush (8 ms) and the shortest stop that must count (20 ms).

## What failed

Simulator runs, in the order of the changes. "Uniform" means that every node of the site has the same fault for 8 s.

| Failure | Cause | Change | After |
| --- | --- | --- | --- |
| Uniform periodic stops: 5 of 8 runs had 3 to 6 elections | Nodes that stall in phase see each other as fast | A node also reports how late its own ticks are | 0 of 16 |
| A node that stops for 600 ms whenever it leads got its shard back every 2.1 s | Only a yield started the backoff | So does being deposed | Returns after 2, 5, 10, 18, 35 and 68 s |
| Two slow neighbours: one still led after 4 s in 8 of 20 runs | Both observers of the next node were slow, so it yielded too, and its backoff kept it from taking their shards | The backoff is per replica | 8 of 40 |
| The same, with stops of 300 and 450 ms | The next node's only observer was the slow leader, and a stalled node's window filled slowly | Its own commit latency counts too, and a long stall counts twice | 0 of 40 |
| Uniform periodic stops again: 6 of 16 runs | A leader sees its own slowdown one report earlier than its followers' | A verdict must hold for 280 ms | 0 of 16 |
| Uniform random stalls (10 and 50% steal): 5 of 60 runs | **Wrong guess:** that fast commits show a fast node. A stalled node starts no commit, so they miss its stalls | Commits count only if there is a single observer | 0 of 120, with flush pacing added too |
| Uniform 100 ms disks: 3 of 60 runs | One 400 ms write was compared with a window that was still filling | It must be 4 times the follower's longest sample | 1 of 100 |
| The remaining run | Such a window holds few independent samples | A successor must be under 60 ms, not 100 | 0 of 100 |

That run also showed an older fault. A leader abandoned a hand-over after 200 ms and proposed again, so a successor with a slow disk
lost its election, and the shard had no leader for 0.8 s. With 150 ms disks, 6 of 8 drains needed two or three elections. The timeout
now grows with the commit latency, and none does.

## Results

Ten processes on one shared machine (load average 24 to 30 on 32 cores), data in `/dev/shm`, the Go client, hashed ids, 4,000 attempts/s.
One node alternately stops and runs for 100 ms. Figures are the median of five seconds' p99s in ms, from 2 s after the fault began, in
three alternating runs. "Off" is the same build with the comparison disabled.

| | Healthy | Stop 20 ms | 200 ms | 450 ms |
| --- | --- | --- | --- | --- |
| Off | 4.8, 1.5, 1.8 | 10.9, 8.9, 9.4 | 173, 173, 170 | 3.9, 2.6, 1.6 |
| On | 4.2, 4.7, 4.0 | 2.5, 2.1, 2.8 | 1.9, 1.9, 1.9 | 4.6, 1.8, 4.4 |

The healthy figure varies threefold on that machine, so these runs cannot resolve a ratio of 1.25. The worst single second with it on was
10.0 ms. A stop of 450 ms always caused an election. In the simulator, over 120 runs of twelve CPU, disk and network faults, the ratio was at most
1.15 with ten nodes, with one election each. With three nodes it reached 1.29, because no shard can then commit with the faster of two
followers; the test allows 1.5 there. In 300 runs of uniform faults, including rare stalls and 95% steal, no leader changed.

A node that is slow only while it leads got its shard back 5, 15, 32 and 66 s after the first time.

## Gateways

A gateway that adds 75 ms to one round trip is avoided for 30 s, unless the second one has too. The threshold is above the 50 ms stalls
that all of the reference machines have. Only a test shows the switch; its gain in waits was not measured.

## Not covered

- Stalls in fewer than half of the ticks, such as 200 ms once a second.
- Requests that enter at the slow node. The Go client sends it a share of the calls for other sites.
- A slow network at a leader while none of the shards that it follows has writes.
