# Pacing hid a hung disk from its leader

**Found by** `TestLeaderWithHungDiskIsReplacedWithinOneSecond`, once [slower flushes](bug-damaged-wal-tails.md) had shifted its timing. Before that change, it failed for 7 of 60 seeds, none of them among its own three.

**Symptom.** A grant waited 1.04 s for the replacement of a leader whose disk had hung.

**Cause.** A paced batch waited for the flush in progress without a limit. If that flush held only the node's writes as a follower, the leader had no entry to time until its batch reached 4 KiB.

**Fix.** A paced batch waits for that flush for at most a tick. None of the 60 seeds fails. `TestUniformlySlowSiteKeepsItsLeaders`, which had begun to fail, passes for 30 seeds of each slow disk.

**Test.** `TestPacedLeaderProposesDuringAHungFlush` fails without the fix.
