# An uncreated shard blocked closes, deletions and complete reads

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** Two shards were added, and the machine of the first did not start. Once the second was created, closes, deletions, exports and complete reads failed in every site.

**Cause.** Each registrar committed the second shard's map version, which includes the first.

**Fix.** A registrar commits a version, and confirms its shard, only once every shard that the version adds to its committed map has sent an incarnation. That includes the other shards of an added site.

**Rejected.** Confirming without the commit, after which a close could miss the shard.

**Cost.** None measured. The second shard could not serve before the first anyway.

**Test.** `TestUncreatedShardDelaysNoBroadcastOrRead`.
