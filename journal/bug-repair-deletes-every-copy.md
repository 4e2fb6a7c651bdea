# A repair deleted every copy of a shard

**Found by** a model that tested storage on real processes.

**Symptom.** One different byte was damaged in each of three 23 MB record logs, and the site restarted. All three became empty. Only a
start verifies a follower's log, so damage can accumulate until the full stop of an upgrade.

**Cause.** One bad checksum deleted the checkpoint and the record log before any peer had responded. A damaged WAL frame deleted every
later segment. A value that did not decode under a valid checksum counted as damage too, so a format bug would have emptied every replica.

**Fix.**

- Damaged files are renamed to `NAME.quarantine-N`, and deleted once the replica has caught up. A second repair takes the next number.
- Later checkpoints of other shards retire the WAL, which holds the damaged replica's last entries. So the start merges those into a copy
  of the checkpoint. If the checkpoint itself is unusable, it copies the WAL.
- Record logs are identical on all replicas. An operator copies a damaged block from another node into `shard-N.records.repaired`. The next
  start verifies every record and the checkpoint's checksum, and restores the replica as it was, without a mark.
- A value that does not decode stops the start, and changes no file.

**Wrong guesses.** The first version quarantined the later segments before it copied the damaged one. After a crash between the two, the
damage looked like a torn tail and was erased. It also renamed the repaired log's tail file first, which a crash left unusable. Tests that
crash at a random step found both. And the halt of the damaged shard marked the nodes' other shards as old, so those needed a vouch. A halt
that damage explains no longer counts against them.

**Not done.** Nodes could fetch damaged blocks from each other. That needs a new protocol and a new replica state, for a case outside the
fault model. WALs and checkpoints differ between nodes, so if those are damaged on every replica, their files are kept but [nothing merges them](bug-every-wal-damaged.md).

A replica that has joined its peers since the damage refuses a repaired log. Restoring it would forget its later votes and acknowledgements, on a disk without a mark.
A directory of format 1 has no tail file to quarantine. The runbook covers both.

**Cost.** A rebuild needs space for a second record log, and sometimes a second WAL.

**Tests.** `TestEveryRecordLogDamaged`, `TestDamageIsMarkedAndKeptUntilTheReplicaHasRecovered`, `TestWALRepairDeletesNoFrame` and
`TestUndecodableCheckpointIsNotRepaired`. The third fails if the later segments are deleted, and also if the damaged one is not copied.
On real processes with 45,000 grants, the runbook's steps on two nodes resumed the shard without
a vouch, and all of 1,950 sampled grants were found. With a damaged record log, checkpoint and WAL, one on each node, they and one vouch gave the same result.
