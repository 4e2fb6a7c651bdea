# A growth and a removal waited for each other

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** With one dead, drained node, `cluster bootstrap` never created added shards, and `node remove` waited for those shards.

**Cause.** A creation needed every witness, and a small site keeps its drained nodes as witnesses. The removal counted an uncreated shard as stopped.

**Fix.** The creation of an added shard does not wait for a drained witness, since every earlier shard is its registrar. The status marks a shard as `unregistered` if no
serving shard has committed its version, and such a shard blocks only the removal of its own voters.

**Cost.** One optional field in the status. A dead first voter of an uncreated shard still needs `node replace`.

**Test.** `TestDeadDrainedNodeDelaysNoGrowth`, `TestUnregisteredShardBlocksOnlyTheRemovalOfItsVoters`, `TestShardIsUnregisteredOnlyIfAServingLeaderLacksItsVersion`.

**Why a first voter is not skipped.** A creation by two of three voters would leave the third with an empty disk that is not a lost one. One lost disk could then stop the shard, as the variant
`first_election_by_majority` of the model `creation` shows. Choosing another first voter would change the map's hash, which registrars may have committed. The creation therefore waits for a machine. Neither change was built.
