# An unreadable sector stopped every start

**Found by** a model that read the storage code.

**Symptom and cause.** `EIO` from a read was not `ErrCorrupt`. The node exited, failed at the same sector at each start, and rebuilt nothing.

**Fix.** A read that fails with `EIO`, `ENODATA` or `EILSEQ` is damage to that file. Quarantining it takes only a rename. If the identity
file is unreadable too, the node first writes and reads a block of its own. A disk whose reads all fail thus stops the start, and no intact
file is set aside.

**Cost.** A WAL segment with a bad sector is set aside whole. A read error that lasts for only a part of a start causes a needless rebuild.

**Tests.** The unreadable files of `TestDamageIsMarkedAndKeptUntilTheReplicaHasRecovered`, and `TestDiskWhoseReadsAllFailIsNotRepaired`.
They use the simulated disk; no failing device was tested.
