# A drain on erratic disks needed several elections

**Found by** a model that [reviewed loosened checks](loosened-checks.md#a-drain-on-erratic-disks), in the package's simulated site. It was not repeated on real processes. **It is narrowed, not gone.**

**How it showed.** With 0 to 500 ms per write on every disk, 13 of 200 drains needed two or three elections.

**Cause.** Two timeouts estimate a peer's flushes from this node's. A candidate used the shorter of its last two, and a leader that hands over used its last one. After a short one, either gave up too early.
The leader then appended entries, so its successor lost the election.

**Fix.** Both use the second longest of the last eight flushes, and the leader its last one if that is longer. One stall still extends no election. Changing only the candidate's left 8 of 200; changing both leaves 2 of 1,000.

**Cost.** After two slow flushes, the longer timeout lasts for up to seven fast ones instead of one. It is at most 2.8 s, and matters only if a hand-over's target or a candidate fails. The detection of a failed leader is unchanged.

**Still open.** Eight samples can all be short, and then no estimate from them covers the next flush. Only a fixed timeout for the slowest disk would, which would delay every failed hand-over. The two remaining seeds were not traced.

**Tests.** `TestDrainOnErraticDisksNeedsOneElection` fails without the fix. `TestKnownBugDrainOnErraticDisksRepeatsTheElection` is expected to fail.

**Review.** A second model froze the file systems of three real nodes twice for 0.9 s, and then paused or killed the leader. The shard sold again within 0.35 s in six of six runs.
The expected failure still has the same check and symptom; only its search is wider, and its first seed fails.
