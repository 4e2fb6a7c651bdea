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
