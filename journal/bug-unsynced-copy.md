# A power loss soon after a move destroyed every replica

**Found by** a model that reviewed recovery, on real processes with one ext4 image per node.

**Symptom.** Each node in turn moved to an `rsync` copy of its directory. The power failed 10 s after a grant. Checkpoints and record logs were empty on all nodes, and every shard halted.

**Cause.** Copying tools do not sync. The node read those files from the page cache, and synced only what it wrote.

**Fix.** Opening a data directory syncs each of its files, the directory and its parent.

**Cost.** One `fsync` per file at each start, which waits for a fresh copy to reach the disk.

**Test.** `TestOpeningADirectorySyncsCopiedFiles` fails without the fix. It needs Linux 6.5.
