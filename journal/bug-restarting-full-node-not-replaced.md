# A full node that kept restarting was never replaced

**Found by** a model that tested storage.

**How it showed.** A spare had too little space for a replica, exited during each snapshot transfer, and was restarted. The shard kept two copies although another spare had room.

**Cause.** The leader counted every chunk request with another offset as progress, and each start fetched the same records again.

**Fix.** Only an offset above all that the follower has requested since its last acknowledgement is progress.

**Cost.** A healthy node that restarts during a transfer is replaced, if it needs over 15 s to pass its earlier offset and another node is free.

**Test.** `TestMemberThatFailsInEachSnapshotIsReplaced`.
