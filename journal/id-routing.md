# How an id finds its one decider

## Problem

A retry with the same id must return the original outcome, whichever node or site it reaches, and
sites must keep selling while they are cut off from each other. These pull against each other. If two
sides of a split may both decide an id, one buyer can be granted twice; the Spin variant that decides
an id at two shards shows it in a few steps. If only one side may, the other side cannot sell to that
buyer.

## Options

| Option | One outcome per id | Sells during a split | Cost per attempt |
| --- | --- | --- | --- |
| The receiving node decides; duplicates are merged later | No: a duplicate has been acknowledged before the merge sees it | Yes | none |
| The pool's owner decides every id of the pool | Only per pool: the same id with another pool is not noticed | Only on the owner's side | an inter-site round trip for 4 of 5 buyers; one shard takes the whole hot show |
| A hash of the id picks a shard anywhere | Yes | 1 in 5 ids at a cut-off site | an inter-site round trip for 4 of 5 buyers |
| The id names its site, and its hash picks the shard there | Yes | Yes, for ids that name the local site | at most one hop inside the site |

These were compared by reasoning, not built: the first breaks a promise, and the second and third put
30 to 150 ms on a path whose target is 5 ms.

## Choice

The last, with the third as the fallback for bare ids. Two things follow that were not the aim.

- Load is even across a site however skewed the pools are, since ids and not pools pick the shard.
  The broker uses this: one shard's rate times the shard count estimates the site's rate from the very
  first report.
- Every operation on a grant goes to the shard that holds its record, so confirm, release, cancel and
  expiry are serialised by one in-memory queue per id, with no locks between shards.

The price is that a site's shard count and the site list are fixed at creation: changing either would
move ids away from their outcomes. Capacity is added by moving replicas to new nodes.

## Ids that name a shard

A hash makes every client wait for every node's stalls, so an id may now name its shard. It still has one decider for ever. Only the
canonical decimal form is accepted, and such ids were all `400` before, so no stored id moves. Load is no longer even:
see [rebalancing.md](rebalancing.md#ids-that-concentrate-on-a-few-shards).

These ids put a slash into most paths. Python's `quote` leaves it unencoded, and some proxies decode `%2F`, which would let the grant
succeed and its confirm get `404`. The router therefore accepts that one slash unencoded. No route's suffix has a colon, so it is unambiguous.

## Raising a limit needs two shards

An adjustment id is unique across the cluster, so its home shard must see it. But only the pool's
origin may mint, or an unreachable shard could not be assumed to have a count of at least 0. The node
that takes the call therefore has the home shard claim the id, and then has the origin mint under the
same id. Both steps are idempotent, so a retry finishes whatever is missing. A first draft kept the
call's identifier for both steps; a duplicate of the first answer would then have passed for the
second, and acknowledged a raise that had not happened.

## Finding the leader

Broadcasting each election to every node costs 1,000 messages and as many connections per failover.
Instead a new leader tells its own site, and a node elsewhere that hears nothing for 250 ms asks
other nodes of that site every 50 ms. An election takes longer than that, so the probes add at most one
round trip to a failover. [gateways.md](gateways.md) tells why the silent node itself is now asked less often.
