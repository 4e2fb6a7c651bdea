# An unanswered grant gave an old release to a reused id

**Found by** a model that wrote the Spin model `uses`. It was not shown on real processes.

**Symptom.** A reused id's new order lost the units of a release of its former order, whose pool had been deleted and compacted.

**Cause.** A release after an unanswered attempt of the new grant counted as the new order's, although that attempt may have found the id in use. The check for a compacted deletion also ended at the attempt's line.

**Fix.** A call that the shard lacks is ambiguous if such a deletion lies between its line and the grant's first response.

**Test.** `TestUnansweredGrantAttributesNoReleaseAcrossACompactedDeletion`, and the variant `bug_attempt_ends_compaction_check`.
