# A new cluster started at the previous cluster version

**Found by** a model that tested the first start, on real processes.

**Symptom.** Every node was restarted once before the bootstrap. The cluster then ran at version 8, without the fixes of version 9, and nothing asked for a finalization.

**Cause.** A cluster counted as new only if the directory had no file at all, and a first start writes its identity.

**Fix.** It counts as new if none of the node's replicas knows of a commit.

**Cost.** None.

**Tests.** `TestOnlyANewClusterStartsAtTheHighestVersion`. Its case for an old directory, which had only an identity file, is now in `TestStoredDirectoriesOpen`, on the directories of every release.

A second model reviewed the fix on real processes: an upgraded cluster stayed at version 8 after the loss of every version file, a reboot, an added site that restarted before its bootstrap, and a new disk.
