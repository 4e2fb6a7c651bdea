# A machine that resumed from a memory snapshot kept its proof

**Found by** a model that analysed the documented losses. It is a known issue, which this narrows.

**Symptom.** A voter acknowledges a grant that the third voter lacks, and its machine is rolled back with its memory. The leader stops, the two elect each other, and the grant is lost.

**Cause.** The process's state and its watermark are rolled back with the disk, so they still match it.

**Fix.** Time has passed outside the machine. Where the wall clock is set for that and the boot clock is not, their difference jumps. Each iteration of the event loop compares it before it handles any event,
and keeps it beside the watermarks for the next process. After a gain of over 10 s the node reopens its directory as after a reboot. Its watermarks still reveal an old disk, and prove none until every replica has recovered.
That only adds doubt, and the models already permit a reboot at any time.

A pause between the two readings would look like a jump, so the boot clock is read again. A sandbox that restarts its boot clock shows no jump either.

| Rejected | Why |
| --- | --- |
| The VM generation id | Linux passes it only to its random number generator. The uevent `NEW_VMGENID=1` of 6.8 was reverted in 6.9, and a stopped process would miss it |
| The generation counter of `/dev/vmclock0` | It would be exact. But it entered Linux only in 2026, needs the hypervisor's support, and the shipped unit hides devices. Nothing here could test it |
| Doubt after any long pause | A paused voter beside a dead one must resume |
| Erasing the watermarks | They are also evidence against an old disk |

**Cost.** A forward step of the wall clock by over 10 s counts as a reboot of that node: its calls in progress get `503`, and it waits for both other voters.

**What remains has a twin.** If the hypervisor advances both clocks, or neither, the machine sees what it sees after a pause in which nothing was committed. If the wall clock is set only after the election,
as NTP alone usually does, the evidence is too late. `TestAssumptionMemorySnapshotBesideALaggingVoter` shows that loss.

**Tests.** `TestVoterLosesItsProofAtAClockJump` and `TestOnlyAForwardJumpOfTheWallClockIsReported`. No hypervisor was tested.

**Review.** A second model stepped a mocked wall clock in running processes under load: during a bootstrap, right after a boot, repeatedly, in one to three sites, and with `replicas = 1`. No grant was lost, and no vouch was needed.
A step on all nodes during a cut stopped the sites on both sides until it healed, and one beside a dead voter stopped its shards until that returned.
