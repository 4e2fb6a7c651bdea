# A filling disk stopped every voter

**Found by** a model that tested overload. It was a documented limit.

**How it showed.** Refusals for a sold-out pool filled three volumes of 320 MiB together. The nodes exited, and again after a restart, so nothing could confirm a hold or delete the pool.

**Cause.** No admission check read the free space.

**Fix.** Each node compares its free space with a reserve, once per tick and per MiB of WAL, and tells its leaders the resulting level. A shard refuses new ids at the lowest level that a quorum
has. Refusing at the level of the fullest voter would let one disk stop sales that survive its failure. The level is an appended field, which an earlier leader ignores.

**Failed attempt.** At first, completions were never refused. Releasing 308,000 holds on 320 MiB needs more than the disk, and stopped two voters. Below 10 MiB they now get `503` too, and expiries wait.
In the same test one node still exited, since the other two had been a quorum with space, and they kept the shard up.

**Cost.** A shard stops selling with a tenth of the disk free, at least 16 MiB, and at most 192 MiB plus the size of the node's rows. Each heartbeat is one byte longer. Throughput was not measured.

**Test.** `TestFloodIsRefusedUntilADeletionFreesSpace`, `TestSpaceLevelIsThatOfAQuorum`, `TestEachSpaceLevelRefusesOnlyItsWrites`, `TestCompletionsAreReplayedAtTheHighestSpaceLevel`.
