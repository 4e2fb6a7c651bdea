# Cluster-wide figures on the dashboard

## Problem

A node counts only its own answers and knows only its own links and replicas. A page that showed those
as "sales" would be wrong by a factor of the node count, and would miss a stalled shard in another site.
The page must also stay cheap with 200 nodes and 20,000 pools.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Show the serving node alone | Honest but of little use: 1/200 of the sales. |
| The browser polls every node | Needs CORS, which opens the origin check, and a policy with 200 origins. The cost grows with the viewers. |
| A new request on the peer network | Requests are routed to shard leaders, and a stalled shard has none. A cut would hide the far site's nodes. |
| Scrape each node's `/metrics` | It lacks the problem texts, and runs the Go and process collectors each time. |
| The serving node fetches a small report from each client port | Chosen. One round per second serves all viewers, and each node has at most one request in flight. |

The choice needs the serving node to reach the other client ports, which the data path does not need.
The page therefore says how many nodes a sum covers. Rates are computed per node before they are summed,
so that a node which restarts or stops reporting causes no negative spike.

Listing the pools reads a row per pool and shard, up to 4 million at the target size. The list is
therefore used only to rank names, at an interval that grows with that product. The 8 rows on the page
come from the caches that status reads use, which hold per-site sums already.

## Measured

An idle dev cluster of 200 nodes with 19,089 pools of 500 units; CPU time of all nodes over 8 s; a
32-core machine at a load average near 100.

| Run | Page closed | Page open | Serving node, closed | Serving node, open |
| --- | --- | --- | --- | --- |
| 1 | 4.19 cores | 7.05 | 0.020 | 0.088 |
| 2 | 5.01 | 7.31 | 0.026 | 0.083 |
| 3 | 6.23 | 8.61 | 0.031 | 0.093 |

The overview was 27 KB, and the pools appeared 1.6–2.2 s after navigation. The cost was not split between
reports and pool reads. The pool reads are the likely larger part: they make every idle shard commit five
times a second, as any client that polls a pool's status does.

## Pausing the serving node

The node passes the fault to the supervisor and is stopped before it can answer, and a stopped node cannot
pass on `resume`. Sending the browser to another node with the fault in the URL would let any link inject
faults. Instead the page sends the fault with `keepalive` and then navigates to a node that answers. It
refuses if there is none.

## Ranking by requests

The first version ranked pools by the change of `allocated` between two scans. A page that was opened during an on-sale had no earlier
scan, and a pool that had sold out, or whose holds expired, left the list just when it mattered.

| Option | Result |
| --- | --- |
| A rate in each row of the scan | Rejected on paper: 200 s old with 20,000 pools on 200 shards. |
| Count requests by pool in the HTTP server | Rejected on paper: a map lookup and a lock on every grant. |
| Each shard reports its 16 busiest pools | Chosen. The leader already estimates each pool's rate for rebalancing. It lists the pools with a recent attempt, so a read skips the idle ones. |

That estimate has a time constant of 0.3 s, so the page ranks by a peak that halves in 30 s. In a screenshot 1.5 s after navigation, the
hot show was first among 400. Pools with a few requests a second are in no exact order.

The page used to derive shard problems by itself, and gave two dead nodes of a site the same amber text as one. It now renders
`GET /v1/cluster/status`, so it cannot disagree with the command. The price is that a cut-off site shows only as unreachable. The cost of
an open page has not been measured again since it gained that poll.

Screenshots of an on-sale, two outages and a secured cluster, at 1,360 and 390 px, were model-reviewed.
