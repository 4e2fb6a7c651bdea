# `cluster status` advised replacing voters that were running

**Found by** a model that tested the running system, once, and by a model's reading. It was reproduced with scripted reports, not on real processes.

| The responding node | Cause | Fix | Test |
| --- | --- | --- | --- |
| Has missed a `node add` | It asks only the nodes of its own file, and counted the other voters as dead | The shard is `unreachable`, or `degraded` if its leader responded, and the advice is to copy the file | `TestVotersThatTheConfigurationLacksAreNotReportedAsDead` |
| Is cut off from its peers | It has the same reports as if they were dead, so it still says "no quorum" | The advice includes asking a voter that runs | `TestIsolatedNodeAdvisesAskingAnother` |

A node whose file lacks all of a shard's voters still reports "no replica responds".

**Cost.** None.
