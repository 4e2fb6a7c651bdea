# A voter that waited for disk space stayed ready

**Found by** a model that reviewed [the pause of full replicas](bug-full-voter-exits.md).

**How it showed.** One of three nodes had refused entries for 20 s, and still passed `/readyz`, which paces a rolling update. With a second node stopped, every grant got `503`.
The status of a snapshot that did not fit named no cause either.

**Cause.** Only the leader knew that the follower lagged. Before the pause existed, such a node exited.

**Fix.** A follower reports `waiting for disk space` for 3 s after each refused append, and while its snapshot does not fit. Like any problem of a voter, that makes its node unready.

**Test.** `TestReplicaWithoutDiskSpaceReportsAProblem`.
