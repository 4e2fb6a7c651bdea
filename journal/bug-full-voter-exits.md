# A voter that filled before its peers exited

**Found by** a model that tested the disk reserve. It was a known issue.

**How it showed.** Two voters had space, so the shard refused nothing. The third appended until `ENOSPC`, and its node exited.

**Cause.** Only the leader's admission read the budget, and it takes the level of a quorum.

**Fix.** A replica neither proposes nor accepts entries that could leave less than 2 MiB, counting its buffers and what it has written since the last measurement. Below 10 MiB, a leader hands over to a voter
that has more, and leadership does not return. The member lags like a slow one, so a spare replaces it, or it catches up once its disk has grown.

**Cost.** A shard waits while most of its voters are that full, where their nodes used to exit. Another program that fills the disk between two measurements still stops the node.

**Test.** `TestFullVotersWaitForSpace`, for every set of full voters, and `TestBufferedRecordsCountAsWritten`.

A second model reviewed this on real processes, and found that [such a voter stayed ready](bug-full-voter-stays-ready.md). The voter caught up once its disk had grown.
