# Carts, extensions and deletion under the allocator's earlier fixes

These features were built without the fixes of `ac715e8`. A model read each of the allocator's fixes, and asked whether a feature reopens its bug.

| Fix | Gap | Now | Test |
| --- | --- | --- | --- |
| [Saved refusals](bug-write-after-not-found.md) | Extensions saved none, and two carts shared one key | The key has the items and the cancel's condition, and the value the missing pool | `TestRefusalOfACartIsSavedForItsItems`, `TestRefusedExtensionClosesItsIDToCarts` |
| The same | A deletion frees an id, but not its refusals, so a later grant of it could not be released | Every saved refusal of a write to a grant closes the id | `TestIDWithARefusedReleaseIsNotReusedAfterADeletion` |
| [Hold limit](bug-holds-without-limit.md) | Carts had none, and their rows outlasted a deletion | Each item needs room. A cart's row names its first pool, so the sweep reads few records | `TestEveryItemOfACartNeedsRoomForAHold`, `TestSweepRemovesCartsAndOlderRowsOfDeletedPools` |
| [Detached handoffs](bug-read-behind-handoff.md) | After a failover, an item forgot its first handoff, and its unit never sold | The intent saves it | `TestCountOnlyHandoffOfACartItemSurvivesFailover` |
| [Blocked pools](bug-blocked-pools-keep-slots.md) | A cart's return cannot be rejected once an item is done, and kept a healthy pool's slot | See below | `TestCartsOfManyBlockedPoolsLeaveExpirySlots`, `TestReturnedItemFreesTheSlotOfItsPool` |
| [Arrival time](bug-confirm-behind-release.md), [one pause](bug-expiry-paused.md) | Neither covered extensions or items | Both do | `TestBlockedExtensionIsJudgedByItsArrival`, `TestPauseOfACartItemCountsFromItsExpiry` |

## Decisions

**Slots of blocked carts.** After 3 s, a return above its pool's share gives up its slots and keeps waiting, and its pools admit no further return of a cart. Without that, a healthy
pool still had 828 of 1,000 carts 2 s after their expiry. To drop the return and keep only its intent was not built: a new leader loads all intents, and their number would be unbounded.

**A confirm of a cart with a deleted pool** gets a saved `404`. Before, it succeeded once that item was released, and so could a delayed attempt whose caller had been refused. The item must
now be released before the first confirm.

**A handoff in flight at a deletion** never gets its decision, because the target has dropped it. `404` could be false, since the target may have resold the units. I first responded `503`, which
2 of 120 seeds reported as a lack of progress. The release now succeeds, as a cart's item already did.

**An open or close** has no home shard, so its `404` was at first saved only for the copies of that call, and a delayed attempt took effect once the pool existed. It is now saved under the call's id.
