# A complete audit omitted a pool

**Found by** a model that tested reads, with no fault.

**Symptom.** While a monitor polled a later page at one node, every other caller's later pages there lacked a pool that was 15 s old. An audit just after a heal was also incomplete.

**Cause.** Later pages took their names from one shared list, which each use renewed. A first page accepted a cached incomplete list.

**Fix.** A page uses the cached list only if that is complete and under 1 s old. Otherwise it reads one page of names from every shard, through the aggregators.

Two options were rejected on paper. A new list for each page would repeat a scan of all pools 100 times for 100,000 pools. A time in the cursor means nothing at another node.

**Cost.** A page usually reads each shard twice instead of once, and no longer scans all pools.

**Tests.** `TestLaterAuditPageHasEveryPoolOverOneSecondOld`, `TestAuditPageIsCompleteAtOnceAfterAHeal`. `TestAuditPagesCoverPoolsBeyondAShardsPage` checks the merge of names.
