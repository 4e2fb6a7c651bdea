# A leader committed its own demotion, and told nobody

**Found by** simulator seed 310695 of variant `raft`. A model that studied the recorded stalls diagnosed it.

**How it showed.** After a vouch beside a dead voter, a shard committed nothing for over 2 s.

**Cause.** The outgoing voter of a joint membership won the election, committed the entry that demoted it, and stepped down before its next heartbeat.
The remaining voters learned of that commit only from their polls, after an election timeout, and then needed another term.

**Fix.** It sends a heartbeat before it adopts the change. With only that change, the seed passes on `121a5fa5`.

**Cost.** One heartbeat per such demotion.

**Test.** `TestLeaderAnnouncesTheCommitOfItsOwnDemotion` fails under `demotion_not_announced`.
