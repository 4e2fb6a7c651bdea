# A reboot stopped a shard whose third voter had long been down

**Found by** a model that tested the running system. It is a [known stall](bug-necessary-stalls.md), and **still open: the attempt below lost grants, and was reverted.** No release had it.

**Symptom.** Voter 2 has been down for 20 s, and voter 1 reboots on its intact disk. The shard's ids get `503` until 2 returns or an operator vouches.

**Cause.** Voter 0 cannot exclude that 2 returned while 0 was paused, committed with 1 and stopped again, and that 1 is now on a snapshot.

**The attempt** is `872d697f`, with `a8d18ac4`, `414559ac`, `591bfc67`, `bb1ab840`, `30b898d0`, `d64252a6`, `a8f3c2e0`, `a073ce4c` and `34b5db4c`. The tests and the model that this file names in describing it are in those commits.
Once a voter has been absent for 15 s, each of the others *fences* it: it ignores that voter's Raft messages until either the other voter (the *holder*) or any of the witnesses (the *arbiters*) has
released the fence. A rebooted voter gets its fence from the holder, and claims it at every arbiter. If none has released it, every commit since has included the holder, so the absent voter knows nothing more.
Holder and arbiters keep their tokens only in memory, so no restored disk can undo a release. No timeout affects safety. On real processes the reproduction granted 0.56 s after the start, and nothing for 20 s before.

**Rejected designs,** by argument:

| Design | Defect |
| --- | --- |
| Commit the absence, so that 2 can rejoin only through both others | If 0 then dies and 2 returns with its proof, two intact voters wait, where they used to serve. The arbiter exists to release the fence then |
| Save the return of 2 in the witnesses' records | Witnesses on snapshots forget it, so one restored voter beside restored witnesses loses a grant that 2 has |
| A lease between 0 and 1 | A hidden suspend would lose grants, and a reboot can outlast any lease |
| A record of a clean stop on the disk | A backup of a stopped node has it too, and a power loss leaves none |
| A restarted arbiter releases any token | It may have accepted a claim. A former machine of 1 could then commit with 2, which has not heard of the later run (`bug_restarted_arbiter_releases`) |

**Two corrections** came from seeds that were forced to two sites of three, a fence after 300 ms and a final outage.
With one arbiter, 5 of 400 ended in the stall below; with all responsive witnesses, 3 of 600. The oracle does not permit that stall, so an ordinary seed can fail on it, with `to record the return` in a status.
In another seed a node moved without a machine id, skipped the absent voter and returned to its former machine. Those two were a proven quorum without the witnesses' commit, which marked both disks.
The owner and the fenced voter therefore do not count each other's proof (`TestFormerMachineWithAFenceNeitherServesNorHalts`).

**Its cost** was one new stall. The fenced voter returns with its proof while the holder is down, and every arbiter became unreachable or restarted within about a second of the holder's failure, or while the owner was down too.
With more time between the two, the owner gets a release from whichever is left. The same holds if the holder is back on an empty or marked disk. It ends when the holder starts or an arbiter that has kept running is reachable, or by a vouch.
A vouch that skips the holder and the arbiters [leaves the fence claimable](bug-vouch-leaves-a-fence-claimable.md) until the heal, which can lose a grant.
While a voter is absent, each of the others sends five small requests a second to the holder and to each arbiter. The rule needs cluster version 9.

**What it left.**

- In the first 15 s of an absence the two executions above are still the same. A shorter time would fence at every ordinary restart, and make the new stall common.
- A cluster whose only nodes are the three voters has no arbiter. There, either 1 and 2 may commit without 0, or 0 and 1 may resume without 2: with both, the first execution followed by a restore of 1 loses a grant. The release's choice stays.
- The skip is refused for a disk that is empty, marked or moved, and after a restart of the holder or an arbiter, or a second reboot before the first has recovered.

**Why it was reverted.** A second model found two losses, also on real processes: [during a swap](bug-fence-skips-the-incoming-voter.md) and [after a vouch](bug-vouch-leaves-a-fence-claimable.md).
A third was to end the rest of the latter, by refusing a vouch for a fence's owner that reaches neither the holder nor an arbiter. It found that the owner need not know of its fence: a snapshot from before the fence
can have every commit, so a vouch for it is true. Voters 1 and 2 then grant, and a second restore of 1 loses that grant: it read `404` in two of two runs on real processes. The release keeps it, and so does the code after the revert.

To be safe, a vouch that skips a voter would have to reach every node that might be an arbiter. That removes the vouch for a site that is cut off, or has lost a witness for good, which is worse than the stall that fences end.
Another attempt must first solve this: **a vouch lets two voters commit without the knowledge of any other node.**

**Tests.** `TestKnownBugRebootWhileAVoterIsDown` and `TestKnownBugReplacementWaitsForStoppedWitnesses` are expected to fail. `absent_voter_test.go` has the losses, which any fix must avoid.
