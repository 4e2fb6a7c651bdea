# A delayed copy registered a child whose creation had got 404

**Found by** a model that tested the core with paused nodes.

**How it showed.** A child's creation got `404` for its missing parent, which was then created. A paused gateway resumed, and the parent's deletion got `409 pool_in_use` for a child that never existed.

**Cause.** The registration's refusal was saved neither by id nor by caller, so the copy ran anew.

**Fix.** The parent's origin saves it for the call id. The other final refusals of a creation never change, and those of deletions and sale calls were already saved or covered by a watermark.

**Cost.** One saved result for each such refusal. A shard that is low on space responds `503` instead.

**Limit.** A creation has no id, so an attempt that got `503` can still register the child after another attempt got `404`.

**Test.** `TestCopyOfARefusedRegistrationRegistersNoChild`.

**Review.** A model read the fix and reran the first case on real processes: none of 30 deletions was refused.
