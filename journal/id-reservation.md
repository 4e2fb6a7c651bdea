# An id belongs to one order

## The problem

Deleting a pool freed the ids of its grants at once, and the manual allowed their reuse. A cancel or confirm names only an id, so a delayed one could not say which order it meant.
In a test with a paused gateway, [such copies released 3 of 42 new grants](bug-delayed-copy-cancels-reused-id.md).

The first remedy was a *deletion clock*. Each shard counted its tombstones, and refused a write whose router had not seen the latest. Each review of it found another case:

| Case | Patch | What the patch cost |
| --- | --- | --- |
| Continuous deletions starve a distant router | The leader remembers a tick for each refused id | A table of 65,536 entries, and a row write per refusal |
| The extra round trip lets a hold expire | The hold waits for the repeat, first 0.75 s and then 1.5 s | Holds expired 1.5 s late, and a late confirm succeeded |
| An attempt waits in a paused node's socket | The node notices its own stall, and responds `503` for 1 s | A timely confirm got `409 expired`, after the deletion of an unrelated pool |
| The network delays an attempt on its way to a running node | None is possible: it equals a new request | The id's next order lost its units |

So shops that never reused an id lost sales to a mechanism that did not protect those that did. Four known issues came from reuse or from the clock, and six more from a settlement's guesses about which order a call belonged to.

## Options

| Option | Result |
| --- | --- |
| Keep patching the clock | The last row above cannot be fixed |
| Reserve an id forever | Strictest, but compaction can only drop a record, not shrink it, so a deletion would free almost no space |
| Reserve it until its record is compacted | Wrong: replicas compact at different times, so a failover would change the answer |
| **Reserve it until its pools are freed** | Chosen. The number of freed pools is already committed, and compaction drops nothing before that. A first experiment took about 20 lines, and failed only the eleven allocator tests of reuse and of the clock |
| Free the space at `event_retention`, and keep hashes of the ids for the rest of 10 minutes | Not built. It needs a scan of the log for each deletion, 8 bytes per id in memory, and a new stored format, all for a retention that is not the default |

`event_retention` could be `0s`, which would reserve nothing. It now counts as at least 10 minutes. The longest delay that the product itself adds is a confirm's 2 minutes at its router, and 2 more at its shard.
The minimum applies when the configuration is read, so the simulator still compacts within seconds.

## What the first experiment had missed

- **A cancel ended the reservation.** A cancel of an id without a grant saves a `cancelled` record, which replaced the order's. The next grant got `409 cancelled`. That record now has a flag that keeps the id reserved.
  Saving no record was rejected: a repeat of the cancel would be no replay, and a read would contradict it.
- **It looked every new id up twice.** `FindOutcome` gets the reservation from the one read that the grant needs anyway. An unused id costs nothing more.
- **A retry of the deleted order itself must not get `id_conflict`.** A request that names only deleted pools still gets `pool_not_found`. So `id_conflict` proves that no attempt of the request took effect, and the Go client and the proxy no longer hide it behind a `503`.

## Result

The change removed 306 lines of product code and added 85. Beside the clock and the stall detection, three guards went that existed only for reuse: the comparison of a detached confirm's age with its hold's,
the check of a confirm that had waited for over 4 s, and a permanent record for each id whose confirm or extension was refused.

On real processes, a confirm that a node gets 0.4 s before `expires_at`, just after its own pause and an unrelated deletion, now gets `200`. The guarantees no longer allow an expiry to be 1.5 s late after a deletion.

**Costs.**
- A shop that moved orders to another pool under their old ids must use new ids, or an exchange.
- Deleting a pool frees a full disk only after 10 minutes.
- Tests on real processes must wait that long for a compaction. The promise check's `compaction` scenario does, and its other scenarios no longer meet one. A switch for tests was rejected, because they would then not run the released binary.
- Reuse after the retention is not detected. The results of the earlier order are still never replayed for the later one.

**Tests.** `TestIDOfADeletedOrderIsReservedForEveryKindOfRequest`, `TestDelayedCopyLeavesTheIDOfADeletedOrderReserved`, `TestReservedIDSurvivesTheLossOfItsSite` and `TestDeletionOfAnotherPoolDoesNotDelayAConfirm`. The promise check reuses an id after each deletion of a sale.
