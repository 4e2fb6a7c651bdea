# The write-ahead log filled the disk reserve

**Found by** a model that tested the core on small volumes.

**How it showed.** One site had 20 MiB free, and refused new pools. After 1,400 creations in another site, two of its three nodes exited with `ENOSPC`.

**Cause.** The messages of other shards write rows at every space level. The rows were small, but a checkpoint waited for 8 MiB of frames, and their preallocated segments took twice that.

**Fix.** A new segment takes at most a sixteenth of the free space. Without headroom, a checkpoint is due once the frames take an eighth of it, within 1 to 8 MiB.
Whatever still fills the disk now [pauses the replicas](bug-full-voter-exits.md).

**Cost.** More checkpoints below 64 MiB of free space. The rows of other sites' pools [got a limit later](bug-remote-pools-use-disk-reserve.md).

**Test.** `TestRewrittenRowsDoNotExhaustTheReserve`.

A second model reviewed this with shrinking volumes, kills and restarts on `121a5fa5`, and found no lost grant.
