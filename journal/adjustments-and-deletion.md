# Adjustments, the limit and deletion

## Problem

Outside checks of `0bc6e99` found five wrong responses.

| Steps | Response |
| --- | --- |
| Raise an absent pool, then send the same id to the right pool | `422 id_conflict` |
| Limit 2^53 − 1, lower by 1, raise by 1 | `400` |
| Delete an unused pool while its limit is lowered | `409 pool_in_use` |
| Read a pool while its origin's site is down | `limit` 43,313 instead of 64,680 |
| Force a deletion while a site is cut off | `503` that called it "undecided", although it was saved |

The middle three share a cause: no shard knew the limit. It was a sum over all shards, because each decrease stayed in the
counter of its id's home. A search for similar faults found three more: a deletion that raced a raise got `503 timeout`, a deleted pool was
listed again once its origin was down, and a whole site vanished from reads while its first shard was down.

## Who knows the limit

| Option | Verdict |
| --- | --- |
| Apply decreases at the origin, like raises | Not built. It is the simplest, but a cut-off site could no longer lower a limit, and stored decreases would still need reporting |
| Audit before each raise and deletion, and retry on a change | Not built. It does nothing for reads. The origin's counter would also overflow after 1,024 pairs of maximal adjustments, which the false `400` had been preventing |
| Cache the last complete limit in each node | Not built. A restart loses it, and a node that never read the pool has none |
| Report decreases to the origin, and spread a versioned limit from it | Chosen: `spec/adjustments.md` |

Both directions ride on transfer announcements, which already repeat until confirmed and then stop. The cost is one exchange
per link of the pool for each adjustment. A decrease no longer matches a release, and proves `sold_out` only once the origin has it.

One inexact case remains. If a shard gets a new version through its broker, but the origin's confirmation of its decrease is
lost for good, an incomplete read subtracts that decrease twice. Avoiding it needs a per-shard vector in every message. The
error is on the low side, which cannot oversell.

## Rejected raises

| Option | Verdict |
| --- | --- |
| Validate at the origin, then claim the id, then mint | Not built. Two raises can both pass the validation, and one is then rejected with its id saved |
| Free the id after a rejection | Unsafe alone: a concurrent retry can mint once the pool exists. Without the origin's saved rejection, the first seed of `TestRaiseTakesEffectOnceWhileItsRejectionRacesRetries` raised two pools with one id |
| Number the claims, and save the origin's rejection of each | Chosen. A successful raise still takes two steps |

The history checker had accepted any conflict that followed another request, even a rejected one. It no longer does.

## Forced deletion during a cut

`204` promises that the name gets `404` afterwards. A cut-off site keeps selling, as
`TestForcedDeletionNamesCutOffSiteAndFinishesByItself` shows, and no message can stop it. An operator who got `204` would
resell those seats from a new pool. So the response stays `503`. It now says that the deletion is saved and names the pending
sites. `202` was rejected because clients treat any `2xx` as done.
