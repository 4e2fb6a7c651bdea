# Restored witnesses confirmed again once they had caught up

**Found by** a model review of [halted witnesses](bug-halted-witness-confirms.md). It stayed a known issue, because it takes restores in two sites. A second look asked only whether a node could have noticed.

**Symptom.** A site rebooted on volume snapshots, and so did two of its witnesses in another site. These caught up from their third voter, which then failed. They confirmed the restored voters, and a grant was lost.

**Cause.** The witnesses saw proof of their restore, and dropped it. There are two kinds, and each lost a grant in the simulator:

| Proof | Before | Now |
| --- | --- | --- |
| A quorum of unmarked logs lacks a commit | The records were withheld only while no responder had the commit | Each unproven voter of that quorum durably outdates its records from before the start |
| A heartbeat names entries that the follower had acknowledged, and lacks | The follower only made the leader start a new term | It outdates them too, unless a mark has already had them checked |

The commit must be older than the responses, or a healthy shard would look the same. So a suspicion begins another round. Only voters that are still recovering count, since an active follower
is always slightly behind under load, and the rounds would never end. `spec/witness.pml` covers both as it does a halt, which it allows on any disk.

**Cost.** If most of a stopped shard's witnesses are restored, it needs a vouch, now also after their reboot. So can a rebooted voter that only lags beside a restored one, since neither knows which is old.
The simulator's oracle permits those stalls, until the node's next contact with the shard. `TestIntactVotersBesideRestoredWitnessesNeedAVouch` shows that the first is necessary.

**What remains is [undetectable](bug-undetectable-losses.md):** the witness's own shards were idle, or it catches up from two intact voters under a new leader, like a node that was only down.
A deposed leader that still runs could remember its followers' acknowledgements. That was not built: a restart or a dead machine erases them, and the case needs restores in two sites.

**Tests.** `TestRestoredWitnessesConfirmNothingAfterTheyHaveCaughtUp` and `TestWitnessesThatLackAcknowledgedEntriesConfirmNothing` each fail under their failpoint.

Seed 200586 reached the new stall: the only witness with a record of a stopped shard had returned to its former machine. The oracle had noted that, but forgot it at a later rollback to a copy with the outdated record.
