# The event feed

## Problem

Reconciling a tour took 2,080 exports, without times, in which a refunded order looked like an abandoned cart.

## Where events live

| Option | Verdict |
| --- | --- |
| A second log | Not built. It needs its own sync, catch-up and compaction, and can disagree with the outcomes |
| An extra record per event | Not built. It doubles the index entries of a grant |
| Compare a record with its previous version | Used only for formats 1 and 2. It costs a random read per release, and has no time |
| A header on the record that the change writes anyway | Chosen. A refusal grows by 15 bytes, of which 6 are the time. An event cannot be lost or repeated without its outcome |

The header is hand-encoded, so that compaction finds a record's pools without allocating. Bodies stay extensible MessagePack tuples.

## The cursor

One order per site would need a sequencer, which an unreachable shard or a failover would stall. A timestamp as the cursor needs closed
timestamps from every shard, with the same stall, and depends on clocks. So the cursor is one position per shard: at most 1,874 characters
for 200. A position includes the index of the pool, so a page can end inside a cart and `limit` is exact.

Reads skip the commit barrier of other reads. They return only committed records, so a deposed leader can be late but not wrong, and a poll of
200 idle shards would otherwise cost 600 fsyncs.

## Long polls

Parking a call at each shard would give the lowest delay, but routers treat a silent call as a sign of failure, and repeat it. The node
therefore polls, from 25 ms up to 400 ms apart. Requests from one position are shared, which bounds the cost of many idle consumers, and lets
a page leave a slow shard behind without starving it: the late response serves the next page.

With unaligned timers and 500 ms, a test with 50 long polls saw an event after 768 ms, because a poll reused a read that was already almost
an interval old. Aligning the timers to the clock removed that.

## Earlier formats

Their records hold states. A cancel or an expiry needs the version before it, so the index now evicts a busy key's oldest version and not its
newest. A raise is the awkward case: the claim at the home has its pool and amount, but only the origin knows whether it was applied, and its
record has neither. The feed asks the origin about each such claim.

Clusters of nine processes, written by `0bc6e99` and by `8ae7aad`, were upgraded and then went through 12 kills, 6 cuts, 4 deletions and a full
restart under load. Their 18,266 and 19,487 events reproduced every remaining pool's limit, allocation and export, and equalled a second read
from the beginning.
