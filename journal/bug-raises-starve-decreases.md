# Decreases timed out for as long as raises arrived

**Found by** a model that tested the core, on real processes and without a fault.

**Symptom.** With 40 decreases a second on a nearly empty pool, each raised again 0.3 s later, most got `503 timeout`, and some had no decision after 30 s.

**Cause.** A waiting request's [pause](bug-timeouts-under-excess-demand.md) postponed only invalidations. Each burn gave the origin slack, and the next raise took it before a higher floor was sent, so no bound could refuse.

**Fix.** During a pause, a raise takes no slack. The origin's own waiting requests pause raises too, because new units are first spread over the sites, and prevent refusals meanwhile.

**Cost.** A raise can wait for a pause, at most 3 s, also where it needs no invalidation.

**Test.** `TestRaisesDoNotStarveDecreases`. At a remote member it had 221 to 486 timeouts in each of eight seeds. Now no call waits over 1.3 s in 180 seeds, at any shard.
