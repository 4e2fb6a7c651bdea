# A settlement confused a choice over deleted pools with another use of its id

A model that tested the clients found it with a fuzzer on real processes.

## Symptom

1. A choice was released, its pools were deleted, and its id was granted again. The settlement silently dropped the lost release of that second order.
2. An id of a deleted pool was used again for a choice that listed that pool and was sold out. The command refused a true file.

## Cause

1. A shard saves no purge record for a pool of which it has only the tombstone, so its successor inherits none. The first release's result lists every option, and therefore seemed to be live and to belong to the second grant.
2. The command assumed that no two uses name the same pool. It matched the sold-out record with the earlier grant, as if an amendment had added the other options.

## Fix

1. A result belongs to a grant only if both have the same first pool, whatever the tombstones. Sending the missing tombstones was rejected, because the file need not name the earlier use's pools.
2. The probe says whether the record is sold out. Such a record matches only a request with exactly its pools, and its options attribute no line to it.

The property test then showed an attempt that was imported although its retry belonged to a deleted pool's order. An attempt now follows its retry.

Cost: none.

## Test

`TestSettlementImportsTheReleaseOfAnIDThatAChoiceHasUsed`, `TestSettlementAcceptsASoldOutChoiceWithThePoolOfAnEarlierUse`, `TestSettlementReproducesRandomOrdersWithRetries`.

## Review

The first rule also applies outside a settlement. So a second model made choices, amendments and releases on `121a5fa5`, upgraded, lost a site and repeated each acknowledged call on real processes. All were replays.

Its fuzzer found a true file that was refused: an id was cancelled, and reused for an adjustment after its pool's deletion. Once that pool was deleted too, the adjustment's permanent record was taken for that of a cancelled id,
so the old cancel was imported. Only a record without pools selects it now: `TestSettlementSkipsTheCancelOfAUseBeforeAnAdjustment`.

A third model read that rule and repeated its case on real processes, where it passes.
