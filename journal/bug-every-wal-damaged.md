# Damage to every WAL halts a site, although each entry may have an intact copy

**Found by** a model that reviewed the [repair of damaged files](bug-repair-deletes-every-copy.md). **It is not fixed:** the attempt below lost a write.

**Symptom and cause.** A node keeps its WAL only up to the first damaged frame. If that happens on all three voters, none has the last commits, and the shards halt. No response is wrong, and the files are kept.

**Attempt.** A throwaway prototype in the package's simulated site read every intact frame of the three directories. It took each index's entry of the highest term, and refused a gap. It wrote that log
into each checkpoint, with the node's last intact term and vote, and removed the marks.

| Damage | Result |
| --- | --- |
| One random block of each WAL, with every shard busy | 50 of 50 runs resumed with every acknowledged write |
| One voter was down. The two others lost blocks at different offsets, which held the last commit of a shard that then went idle | The merge saw no gap, the shard resumed, and **an acknowledged write was lost** |

**Why that is not a detail.** All of a node's shards share its WAL, and a lost frame does not say whose records it held. Only a later record of the same replica shows a gap. Without one, the files of the second case equal
those in which the frames held other records, and nothing was lost. Different offsets do not imply different entries. A lost frame can also hold a vote, a run or a witness's record, of which the peers have no copy.

A sound merge would need a later intact record of each replica, so it would not help an idle shard. It would also need a new rule for when a damaged disk counts as whole, with its model, and a protocol or
command that exchanges frames. That was not built. It would turn a halt after three simultaneous disk faults into a risk of overselling.

Checkpoints cannot be merged at all: each node writes its own at another index, under one checksum for the whole file.

**Test.** `TestKnownBugDifferentDamageToEveryWALHaltsTheSite` is expected to fail.
