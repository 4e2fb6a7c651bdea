# Pool status without asking every shard

The caches of this entry were [replaced by tables](availability-tables.md).

## Problem

A pool's figures are a sum over all shards. A storefront polls them far more often than it buys, so a
read must cost about as much as a health check and be at most 1 s old. An unreachable shard answers
only after a timeout, which must not slow every read.

## Options

| Design | Requests per second with 200 polled nodes | Verdict |
| --- | --- | --- |
| Ask every shard on each read | 200 per read | Not built |
| A cache per node with a TTL per pool | Grows with the number of pools polled | Not built: a pool that a node sees less than once a second would wait for the WAN every time |
| A cache per node that refreshes all recently read pools together, from every shard | 133,000 (calculated) | Built first; see the commit "Serve the HTTP API and cluster-wide pool reads" |
| The same cache, refreshed from one aggregator per site | 4,900 (counted by `TestMessagesGrowWithNodesTimesSites`) | Chosen |

The aggregator is the same cache one level down, on the leader of one of the site's shards ([now the last](audits.md)). Addressing it
as a shard gives it the core's forwarding and failover; a separate node-to-node protocol would have
needed its own. Status reads kept `complete: true` and took under 1 ms while an aggregator's node was
paused.

Staleness adds up: the aggregator's age (refreshed every 200 ms), one round trip, and the node's
300 ms refresh interval. Ages travel as durations, so no clocks are compared. A reader that finds a
figure older than 1 s waits for the next refresh, or reports `complete: false` at once if the site is
known to be failing.

The remaining cost is bytes: an aggregator sends nodes × polled pools × 3.3 entries a second, about
1.3 million if 1,000 nodes each poll 400 pools. We have not measured that case. A third level, one
aggregator per site for the cluster totals, would take it off the WAN.

## Measured

On a shared 32-core machine. The handler costs 1.1 µs for a status over five sites and 0.4 µs for a
health check (`BenchmarkHandler`), beside about 14 µs for the HTTP exchange. On nine real nodes with
80 ms between sites, a list of 20,001 pools took 605, 603 and 581 ms (six pages in sequence), and an
export of 60,000 grants 428, 410 and 409 ms. Their effect on concurrent sales was not measured here.

## What went wrong

- The first list cache expired an incomplete list 3 s after its scan began. With a site down, a scan
  takes 2 s, so a poller waited for 6 s of every 10. The age now counts from the scan's end.
- A new pool read as `503` while its origin's site was marked as failing, although the origin had just
  answered. The origin's own report now stands in for its site.
- Shards are read at different instants, so a unit that is released at one and granted at another can
  be counted twice, which would look like an oversell. Status clamps `allocated` to `limit`, [unless the excess is proven](bug-status-hides-oversell.md). The audit
  does not clamp; it reads again each sender whose total is below what a peer has received.
- Summing `sent - received` alone cannot detect a transfer that was credited twice: the equation still
  holds, with a negative `in_flight`. `balanced` checks each link.
