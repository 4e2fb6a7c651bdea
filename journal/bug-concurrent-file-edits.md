# Concurrent commands lost each other's edits

**Found by** a model that tested the operator's tools.

**Symptom.** Eight concurrent `token revoke` commands all exited with 0, and revoked tokens stayed in the file. Concurrent `node add` commands
gave one name to several machines. `cert issue --shared-name` and `cert new-ca` lost names and authorities in the same way.

**Cause.** Each command read the file, changed it and replaced it, with no lock.

**Fix.** `config.RunLocked` holds an exclusive `flock` on the configuration's directory, and every command that writes there reads inside it.
A lock on the file would not work, since each edit replaces it, and a lock file would be one more thing for `init` to find and for
operators to copy. `node remove` takes the lock only after its wait, so a revocation never waits for a drain. Commands that only read take none.

**Cost.** Edits run one at a time. Two copies of the file on different machines are still not protected from each other.

**Test.** `TestConcurrentEditsAreAllSaved`. Without the lock, one edit of eight survived for tokens, nodes and names. Its concurrent `init` did not
lose the race in that run; `init` has the lock because it has the same check before a write.
