# Repeated deletions starved the compaction of a node's last shard

**Found by** a model that tested storage.

**How it showed.** While a pool was deleted every 2 s, a node compacted only its first two replicas, and never freed the space of its third.

**Cause.** The due replica with the lowest index always started. Each of two long compactions outlasted the other's interval.

**Fix.** The due replica whose last attempt is the oldest starts.

**Cost.** None known.

**Test.** `TestReplicasTakeTurnsToCompact`.
