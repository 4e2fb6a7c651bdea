# A proposal that Raft dropped would have been acknowledged

**Found by** a model that read the code. No input is known to reach it.

**Cause.** `Leadership.Propose` ignored the library's error, and the caller then sealed the responses under the previous batch. Only a copy of the library's conditions prevented that.

**Fix.** The error stops the node. The simulator's seeds, in which that would be a violation, never reach it.

**Test.** `TestDroppedProposalStopsTheNode`.

## Dismissed: a restart clears `diverged`

A diverged replica holds commits that its leader lacks, which takes a false vouch or an undetected restore. After a restart it is a voter with another log. It can win an election only
with a log that is at least as recent as another voter's, and the current history has the later term. It diverges again at the first append that contradicts it. Both histories can have the same last term, so that was tried in 72 simulated runs
after a false vouch: with 0 to 3 restarts of the lost history's leader, a shorter or a longer current log, and restarts of either or both other voters. None lost a write of the current history.
In 64 the replica ended as `diverged` beside a leader. In 8, all three voters had restarted, and the shard halted on the evidence of the other history; emptying the diverged node did not end that.
