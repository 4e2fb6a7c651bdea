# Another site's copies stopped the sales of their holders

**Found by** a model that reviewed the disk reserve.

**How it showed.** An idle site on volumes of 320 MiB held the copies of a busy one. The copies stopped growing at 27 MiB free, and the idle site then refused every grant. `121a5fa5` kept selling.

**Cause.** A copy left a tenth of the disk to the node's replicas, and the new reserve is the same tenth on volumes below 2 GB. The replicas got none of that space.

**Fix.** A copy leaves its tenth in addition to the reserve.

**Cost.** A holder gives up its copies earlier, by the size of the reserve: at a fifth of a small volume.

**Test.** `TestCopiesDoNotUseTheDiskReserveOfTheirHolder`.
