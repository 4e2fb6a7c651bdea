# A leader that resumed from a pause reported lost state

**Found by** a model that reviewed recovery, once, on real processes under drains and pauses. It was reproduced in the simulator.

**Symptom.** A node logged that its shard had lost committed state, 1 ms before it learned of its successor. The shard kept serving.

**Cause.** A peer confirmed a transfer of the successor, which the deposed leader's ledger lacked. Its halt could never commit, but the log, the status,
`escrowd_shard_halted` and the notices to other nodes reported it at once. Halts by a contrary pin did the same. As in [the first false halt](bug-false-halt.md), the evidence was newer than the state.

**Fix.** A leader still stops serving at once, but reports a halt only when its batch has committed. That commit proves that no successor existed when the evidence arrived.

**Cost.** A real halt is reported one commit later.

**Tests.** `TestDeposedLeaderReportsNoHalt` and `TestHaltIsReportedOnlyAfterItsCommit` failed before. `TestSeeds` had checked only committed halts. It now fails on any logged one, unless the seed restores disks.
