# A pending recovery that had lost its new disks could be neither finished nor replaced

**Found by** a model that tested the operator's commands on real processes. A cut kept the new incarnations from starting, and two of their nodes then restarted on empty directories.

**Symptom.** Every repeat of `cluster recover` timed out with "has not started", also with `--force`.

**Cause.** The command never retired a shard of its pending recovery, since a repeat must not add one. The nodes refused a second creation, since they knew of the first.

**Fix.** A pending shard is retired again if a node knows of a commit of it, most of its first voters respond without a log, and both still hold after it has been stopped for 3 s. It has inherited and decided nothing by then.

**Cost.** None for a repeat on intact disks. Nodes of the previous release do not report their logs, so their shards stay pending.

**Test.** `TestPendingRecoveryIsReplacedOnlyIfMostOfItsDisksAreLost`.

A second model reviewed the fix on real processes, with one, two and three lost disks. Each recovery finished without consent.
