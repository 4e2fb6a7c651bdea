# The record log never shrinks

**Found by** a model that read the formats. [Compaction](compaction.md) now frees the records of deleted pools. Those of a pool that exists stay.

Since [refusals are saved](bug-write-after-not-found.md), the question was whether they fill a disk faster than sales do. Bytes per request in a leader's log, on three real nodes, with 100,000 ids of 36 bytes in batches:

| Request | Bytes |
| --- | --- |
| A grant | 97 |
| `sold_out` | 61 |
| `pool_not_found` or `id_conflict`, for each new combination of id and parameters | 104 |
| A repeat of a request that got `pool_not_found` | 0 |

A refusal costs about as much as a grant, and needs the same token. A retry loop adds nothing. Expiring refusals would let a delayed attempt take effect, so they stay.

**Test.** `TestRecordLogDropsObsoleteRecords`.
