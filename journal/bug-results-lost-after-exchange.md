# Repeats executed again after an exchange and a deletion

**Found by** a model that tested orders on real processes.

**Symptom.** An order was exchanged into another pool, and its former pool was deleted. The repeat of an earlier extension extended it again, and those of a release and an amendment got `422`.

**Cause.** A result's header listed the pools that the grant had at that time, and reads and compaction drop a record whose pools are all deleted.

**Fix.** From cluster version 9, the result of a call that leaves the grant with units is permanent. A read accepts a result whose first pool is the grant's, which tells it from that of an earlier grant with the id. A grant without units cannot be amended, so the result of a full release is still freed.

**Rejected.** Rewriting the earlier results at an exchange needs an index of them, and an unbounded number of reads on the event loop. Compaction cannot look up the grant, because backups and off-site copies have no index.

**Limit.** A result from before the finalization is found only until compaction drops it, at least `event_retention` after the deletion.

**Cost.** A deletion no longer frees the results of extensions, amendments and partial releases: one record each on each replica.

**Test.** `TestNoCopyOfACallContradictsItsFinalResponse` compacts, restarts and delivers every earlier call again after each random step. It failed before. `TestResultOfAnEarlierGrantIsNotReplayedForAReusedID` covers reuse. `TestDeletionFreesOnlyItsOwnRecords` now counts the permanent results, still exactly.
