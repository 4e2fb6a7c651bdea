# A destroyed site

[Recovery and settlement](settlement.md) have replaced both the procedure and the design of this entry.

## Problem

All copies of a shard are in one site. The runbook's remedy for losing one was a new cluster with smaller limits. Surviving orders then lived
in the old cluster, so the application could not refund them, and a retry of one was a new id in the new cluster and was granted again.

## The procedure

| Option | Result |
| --- | --- |
| Raise each pool's limit by its stranded units | Rejected. It needs the origin, which is gone for one pool in five. The lost site's count is unknown, so no bound ever reaches 0, and the pool ends in `503` and not in `sold_out`. |
| Import the surviving outcomes into a new cluster | Rejected. It needs a second way to write outcomes, and exports lack refusals and release ids. |
| Close the pool, and sell the rest from a successor pool in the same cluster | Chosen. It needs no new code. |

Three existing rules make the successor work. An origin debits a site's part only once that site responds, so the lost site gets nothing. A site
without a floor counts as 0, which is now exact, so `sold_out` is provable. And ids are unique across pools, so a surviving id gets its replay or
`id_conflict`.

The procedure's danger is a second outage during it: an open shard that the close missed, or a shard missing from the export, would make the
successor too large. Both commands exit with 4 either way, so the shell functions match the names in the error, and the test stops a second site to see them fail.

It leaves the cluster degraded for good. Nothing is ever `complete`, and growth, node removal and the end of an upgrade wait for the lost site. A refund
that must be handed to a lost origin never finishes. The design below would end that. It is reasoned, and neither modelled nor built.

## Design: reclaiming the site

### Fence

`escrowd site retire` appends a map version in which the site is retired, and names an *heir* site. Every surviving shard commits it, as it commits an added
shard. From then on it drops the site's messages, so its totals with the site are final. Leases to and from the site have ended 1.6 s later. The fence
stops rights from entering or leaving, but not a live site from selling what it holds. Retirement therefore rests on the operator's word, like a vouch. A
retired node that reaches any survivor halts.

### What the survivors know

After the fence, for each pool,

    stranded = sent to the site - received from it + its limit changes

is exact, apart from a lost origin's unannounced raises and the site's unreported decreases. It equals the site's free units plus its allocated units.
The survivors cannot split it. Treating all of it as allocated is always safe, and is the default. That alone makes bounds, audits and `complete` exact
again. The heir's broker takes over that count, and the role of a lost origin.

### The off-site copy

Each shard streams its committed record log and rows to its registrars in other sites, which are fixed and replicated. The log's chained checksum already
identifies a prefix, and its segments are already the event feed. The copy gives outcomes, so the heir can replay and refund the lost site's ids.

| Copy | Cost | After a loss |
| --- | --- | --- |
| Before each response | One inter-site round trip per grant, and no sales during a cut | Exact. It gives up the product's purpose. |
| Asynchronous | Bandwidth and one more copy on disk. Nothing on a grant's path | Lacks the last second, or everything since a cut began. Free units in the copy may have been sold. |
| Asynchronous, with a spending cap that the copy has acknowledged | A cut-off site stops at its cap | Units above the cap are provably unsold. It is the same as keeping them at the other site, which needs no copy. |

The asynchronous copy is the choice. It cannot prove a unit free, so reclaiming stays an operator's statement: `pool reclaim POOL --sold N`, saved once
under an id, is refused below the copy's allocated units and above `stranded`. The heir applies the difference as a handoff of a release, which the proofs already cover.

### Ids

The heir serves an id that is in the copy. An id of the lost site that is not there may have been granted in the missing tail, so it must never be decided
again, and gets a final "outcome lost". That includes the site's share of all future bare ids, since nothing tells those from old ones. A cluster that may lose a site
should therefore use ids that name one.

The same copy could replace the witnesses, and repair a shard that they can only halt.
