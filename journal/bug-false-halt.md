# An ordinary restart reported lost state

**Found by** a model that restarted nodes under load.

**How it showed.** After 12 to 42 restarts, a node logged that its shard had lost committed state, and advised stopping it. It recovered by itself.

**Cause.** The voters' answers were compared with evidence that could be newer: a witness named a commit that followed them.

**Fix.** A round remembers the evidence at its start, and only that can halt the shard. Later evidence polls the voters again. This had to come first, since a halt now marks disks.

The first version restarted the witnesses' part of the round too. A real halt then took 2 s, longer than the node's other shards wait for it. The check now runs as soon as
a proven quorum has answered.

**Cost.** A real halt takes one more round trip inside the site.

**Tests.** `TestCommitAfterTheResponsesHaltsNoShard` fails under `halt_on_later_evidence`. 300 restarts under load on real processes logged no halt.
