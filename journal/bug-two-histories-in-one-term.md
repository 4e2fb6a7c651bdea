# A voter joined another history of its own term

**Found by** a model that reproduced a fault sequence, listed as "known to fail", on real processes.

**Symptom.** After an [undetectable rollback](bug-undetectable-losses.md), the latest disk returned. The status was healthy, and then 10 of 30 *new* grants were lost at a graceful stop.

**Cause.** The lagging voter had won the same term as the lost leader. Raft compares only terms and indexes, so the returned voter acknowledged entries that it did not have, and appended the rest to its own history.
Its poll compared the record logs, but only at the poller, where the idle fork looked like a prefix. A hand-over then elected it without a poll.

**Fix.** A follower's responses name a state that it has applied, with the length and checksum of its records. The leader treats that like a witness's record, whose comparison [spec/fork.pml](../spec/fork.pml) models, before it counts the response.
If the fork has decided nothing, the leader steps down and the latest disk prevails. Otherwise the shard stops. The state follows the follower only until it has applied the entries that it had before this term, so the leader reads its log a few times per term.

| Rejected | Why |
| --- | --- |
| Evidence in the poll request | A voter that was only paused or cut off does not poll. Its entries that are not yet applied would be missed too |
| The leader's checksum in each heartbeat | A follower cannot tell a leader that is behind from a delayed heartbeat, and the idle fork is a prefix |
| A random number per leadership | Each replica would have to store one for every term of its log, behind a gate |

**Cost.** About 25 bytes in each response to an append or a heartbeat. An earlier release ignores the field, so no gate is needed.
After a false vouch, a returning voter with the lost commits now halts the shard, as a witness always did. It used to stop alone as `diverged`, while the shard sold the lost units again.
`TestReplicaThatContradictsAVouchedDiskKeepsItsFiles` expected that, so its leader now ignores the history, like one of the previous release.

**Not covered.** A follower's unapplied entries are compared only once it applies them. It can acknowledge one round of entries before that, after which the shard stops.

**Tests.** `TestReturnedDiskJoinsNoOtherHistoryOfTheSameTerm`, whose three forks all fail without the fix, and `TestShardHaltsWhenAFollowerShowsTheCommitsThatAVouchHasLost`.
