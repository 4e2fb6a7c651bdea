# Open holds filled disks of the documented size

**Found by** a model that tested storage.

**How it showed.** With 500,000 open holds, nodes exited on volumes that the capacity formula had sized.

**Cause.** The WAL grew to between two and eight times the size of the rows, and kept up to 16 spare segments. The formula had no term for that, or for the checkpoints.

**Fix.** A checkpoint is also due once the WAL is as large as the remaining headroom, and the WAL then keeps one spare segment. New holds and pools are refused while the free space is below the size of the
rows plus a margin. The formula has a term for the checkpoints.

**Failed attempt.** The reserve alone did not suffice. With 311,000 holds on 320 MiB, a burst of confirms took the space of the checkpoint in progress. No later one fitted, and two nodes exited. A node now
accepts no log entries while such a checkpoint is short of space, and all 309,000 confirms of the same test succeeded.

**Cost.** Near the reserve, a node rewrites its rows after every 8 MiB of WAL, and its writes wait meanwhile.

**Test.** `TestAdmittedRowsLeaveSpaceForTheirCompletion`, `TestWritesLeaveASlowCheckpointItsSpace`, `TestLowSpaceRemovesSpareSegmentsAndLosesNoRecord`.
