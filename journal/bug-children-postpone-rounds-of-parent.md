# Placed children postponed their parent's rounds

**Found by** a model that reviewed [the placement of parents](bug-parent-ignores-placement-of-children.md), on real processes.

**Symptom.** A venue had 1,000 placed rows and one section without weights. After a restart the rows sold one by one. The venue's units stopped following the section's demand:
the selling site held 2,690 of them beside 9,296 of the section. The previous release moved 9,995.

**Cause.** A leader's first use of a placed child counts as a call of each ancestor. Each call cancelled the current round and delayed the next by 500 ms, and no round by demand starts meanwhile.

**Fix.** A descendant's call extends running rounds instead of restarting them.

**Test.** `TestFrequentCallsOfAChildDoNotPostponeTheRoundsOfItsParent` failed before.

A third model reviewed the fix by reading, and ran sales of 200 placed sections without a leader change. It found no bug.

A fourth model repeated the first case on real processes. The selling site held 9,684 units of the venue with 1,000 rows, and 9,922 with 6,000.
