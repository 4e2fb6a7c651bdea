# The rate of yields

## Problem

On 1,000 noisy nodes, [yields](slow-nodes.md) caused 320 to 1,140 elections in 20 s without a fault. Turning them off in a
prototype, together with its probe budget, raised the ordinary p99 from 119 to 159 ms, and lowered that of releases from 1,483 to 350.
And when three nodes were slow in turn for 8 s each, their backoffs grew until the slow one kept every shard.

## Options

The simulator, six seeds: 20 nodes on ten hosts, nine of which stall randomly in episodes of about 2 s. "Slow in turn" is the
longest time for which a node that stops for 200 of every 300 ms leads a shard.

| Option | Elections in the first 20 s | In each later 20 s | Later p99, ms | Slow in turn |
| --- | --- | --- | --- | --- |
| Before | 4–21 | 1–19 | 18–29 | The whole 8 s |
| Compare with the successor's recent peak, or else accumulate 3 s of excess latency | 0–14 | 2–11 | 20–36 | 5.6 s |
| **Mild slowness must last 15 s, unless the site's leaders have been stable for 256 s** | 2–6 | 0 | 22–43 | 1.4 s |

**Wrong guess:** that a node's own history shows that its site is noisy. Many nodes have had no recent episode. Every node hears
of each of its site's leader changes, though, so that signal is site-wide and costs no packet. The price is a p99 about a quarter
higher under this noise. A median of 75 ms still yields as before: a host that stops for 200 of every 300 ms lost its shards in 1.4 s
under all three options.

Two changes, measured only together, fix the last column. A node that led for 5 s without being slow is not slow because it
leads, so its backoff restarts. And a successor's backoff now delays a yield by 2 s instead of forbidding it.

## Idle shards

On 1,000 real nodes under continuous audits, 182 of 201 yields moved a shard without writes. Such a shard now stays until it has one.
Neither this nor the limit above has been measured on those machines.

## Announcements

A new leader still tells its whole site. That is the signal above, it spares each node a probe, and it opens the connections that
a later failover needs. The number of leader changes at the start of 1,000 real nodes was not measured again.

## Saturated machines

With hashed ids, 1,000 real nodes still had 882 elections in 20 s. The simulator reproduces that with `LimitCPU`: half of `tiers-1000`'s pools and rates
in two sites of 100 nodes on ten hosts each, for 20 s, one seed. Each cell has the elections, and the ordinary p99 in ms.

| Cores per host | 0.55 | 0.35 | 0.28 |
| --- | --- | --- | --- |
| Before | 15; 133 | 80; 1,709 | |
| No yields at all | 0; 94 | 0; 1,328 | |
| A prompt yield in an unstable site needs six times the successor's latency, not two | 7; 117 | 24; 1,594 | 126; 7,410 |
| **Also a timeout of twice the leader's recent stall, up to 700 ms** | 7; 117 | 25; 1,656 | 11; 2,640 |
| Three times the stall, up to 1.4 s, and no return to a node above 60 ms | | | 10; 2,715 |

- **At moderate saturation every election came from a yield**, its return or a transfer that failed, and yields made the waits worse. The leaders were
  brokers, 2 to 5 times as slow as their followers because of the load that then moved. A host that stops for 200 of every 300 ms is over six times as slow
  as a follower under 25 ms, so it still loses its shards at once.
- **At deep saturation nearly all were timeouts**, since no follower is fast enough for a yield.
- **Wrong guess:** that the longer timeout was useless. At 0.35 cores it alone only took 80 elections to 73, and it was dropped until the last column was run.
- The price is a failover of up to 0.8 s for a leader that fails within seconds of a long stall. Real machines have not been measured with either change.

## The first yield of a stable site

`TestSaturatedBrokersCauseFewRepeats` failed after unrelated changes, at 11.4 messages per response against a limit of 7.8. **Wrong guess:** a regression.
Each of three builds failed one seed of 16, and the excess grew with the number of elections.

The factor of six applied only after a leader had changed. So a saturated broker, at 120 to 260 ms, still yielded to a follower at 35 to 105 ms. That follower then
stalled for over 700 ms and was deposed. The factor now also applies if the successor's upper quartile is at least 25 ms. That threshold was not varied.

| Seeds 1 to 16 | Messages; 3.6 unsaturated | Elections | Ordinary p99, s |
| --- | --- | --- | --- |
| Before | 3.94–8.13 | 0–9 | 2.4–6.8 |
| No yields for a high median at all | 3.94–4.01 | 0 | 2.4–2.5 |
| **Six times the latency of a successor at 25 ms or more** | 3.94–4.01 | 0 | 2.4–2.5 |

The price: if its followers take 25 ms or more, a host that really is two to six times slower keeps its shards 15 s longer. Only the simulator has measured this change.
