# An audit reported a correct pool as unbalanced

**Found by:** a model that tested reads.

**How it showed:** With 40 shards, pools of 2 units and holds of 5 to 20 ms, about one audit in 1,000 was complete, unbalanced and had a negative `allocated`.

**Cause:** A negative term counted as real if three rounds had equal sums of free and allocated units. A small pool has so few states that three inconsistent readings often agree.

**Fix:** Rounds also compare the limit and every link. The term is real only if no write can explain it: no shard has a recent credit and, unless a link is overcredited, none has a recent attempt. Comparing more counters alone is not enough, because a link that has settled cancels out of the sum.

**Cost:** A real negative term reads as incomplete until the rights have rested for 3 s, and a negative `allocated` until the requests have too. A wrong sum is still reported at once.

**Test:** `TestNegativeTermIsRealOnlyIfNoWriteExplainsIt`.
