# A vouch left a fence claimable, and a later restore lost a grant

**Found by** a model that reviewed [fences](bug-reboot-beside-an-absent-voter.md), by reading, and then on real processes. No release had it. **The revert of fences ended it.**

**Symptom.** Voter 2 has been down for 20 s. The network separates 1 and 2 from the rest, 2 starts, and an operator vouches for their intact disks. Everything heals. At any later time 1 and 2 grant alone and stop, and 1 starts on a volume snapshot.
Voters 0 and 1 served, and the grant read `404`. The same happened if the vouch was for a reboot of voter 1.

**Cause.** The vouch ended the fence, or began a run without it, and released nothing. The holder kept its copy until its own restart, and took the first run that polled it for the owner's next.

**A partial fix** was `a073ce4c`. The holder drops its copy when it hears from the fenced voter, or from a run of the owner that has not sent the fence for a second. It takes the owner's next run from any message.
A holder may always forget a fence.

**Cost.** A voter that returns briefly while the owner reboots makes the owner wait for it. So does a snapshot from before the owner's last reboot.

**What it left.** The restore can come before the holder has heard from either voter again. For the holder and the arbiters that is an ordinary reboot beside an absent voter, and the restored disk has no trace of the vouch.
No rule tells the two apart, so only the removal of fences, or a refusal of every vouch that skips the holder and all arbiters, would prevent it.

**Test.** `TestRestoreAfterAVouchWaitsForTheAbsentVoter`.
