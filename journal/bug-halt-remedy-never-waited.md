# The remedy for a halt did not wait for a node to catch up

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** With nodes that took 12 s to start, the runbook's loop returned the next directory after 5 s. Two shards that had been serving halted, and an acknowledged grant got `503`.

**Cause.** The loop searched the standard output of `cluster status`, which prints its findings to standard error.

**Fix.** It searches both, for a line about a degraded shard. The first line of the error also says "degraded", for as long as any shard is halted.
The first fix never waited under `set -o pipefail`, because the command exits with 4; the test showed that.

**Test.** `TestHaltRemedyWaitsForAStoppedNode` in `tests/runbooktest`.

A model that reviewed the loop found that it also continued if `cluster status` reached no node. It now waits until five calls in a row have printed a status. `TestHaltRemedyWaitsForAStoppedNode` covers that: with the earlier loop in the runbook, its last step prints `continuing` and fails.
