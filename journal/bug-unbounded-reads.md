# A burst of audits stopped sales

**Found by** a model that tested overload, with a read token.

**Symptom.** 1,000 audit pages at once took a node to 3 GB, and no grant succeeded for 7 to 14 s. 1,500 unread lists of 13,200 pools took 2 GB.

**Cause.** Admission control covered only sales. Each audit read every shard, and after 1.5 s its node read them all again directly. Each list was encoded for its own caller.

**Fix.** Audits, including those of exports and deletions, take slots by their pools, at their node and at each site's aggregator. They wait for up to 1 s and 0.3 s, and then get `503 overloaded`.
A refusal causes no direct reads. Callers of one scan share one encoded list. Exports, `cluster status` and the dashboard's two large reads each have 128 slots.

The goroutines of an aggregator have no limit of their own, since each node now has a bounded number of requests there, and each ends within a timeout.

**Result.** With 4,000 pages at once, a node peaked at 216 MB, and the longest time without a grant was 0.3 s (one run).

**Cost.** A flood of audits can make an export or an unforced deletion at the same node get `503`.

**Tests.** `TestBurstOfAuditsIsBounded`, `TestListReadersShareOneResponse`, `TestExportsInProgressAreBounded`.
