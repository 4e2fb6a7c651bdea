# An unreadable sector stopped every start

**Found by** a model that read the storage code.

**Symptom and cause.** `EIO` from a read was not `ErrCorrupt`. The node exited, failed at the same sector at each start, and rebuilt nothing.

**Fix.** A read that fails with `EIO`, `ENODATA` or `EILSEQ` is damage to that file. Quarantining it takes only a rename. If the identity
file is unreadable too, the node first writes and reads a block of its own. A disk whose reads all fail thus stops the start, and no intact
file is set aside.

**Cost.** A WAL segment with a bad sector is set aside whole. A read error that lasts for only a part of a start causes a needless rebuild.

**Tests.** The unreadable files of `TestDamageIsMarkedAndKeptUntilTheReplicaHasRecovered`, and `TestDiskWhoseReadsAllFailIsNotRepaired`.
`TestLeaderRebuildsAfterAnUnreadableRecord` covers a running leader, and fails without the fix. They use the simulated disk; no failing device was tested.

On real processes, `strace` failed every read of a leader's record log with `EIO`. Each of three replays got `503 timeout`, never a new outcome, and the node reopened its directory.
No checkpoint covered those records yet, so it wrote them again from the WAL and set nothing aside. All of 1,000 sampled grants were found afterwards.
