# A placement missed a site that was being added

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** A placement that named a site between `site add` and its bootstrap succeeded, but no units moved there.

**Cause.** The call's broadcast covers only the shards that may serve, and only the receiving site requests units.

**Fix.** A placement or a creation with a positive weight for a site that is not known to serve gets `503`, and saves nothing.

**Cost.** Such a call waits for the bootstrap. After a restart of every other node, it also waits until the added site is reachable.

**Test.** `TestSiteWeightsWaitUntilAnAddedSiteServes`.

**Review of the advice.** The `503` refers to `escrowd cluster status`. On real processes, a model saw that status advise a bootstrap for an uncreated site, and otherwise a mount or a recovery.
