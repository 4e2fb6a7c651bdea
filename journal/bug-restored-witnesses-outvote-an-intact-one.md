# Restored witnesses confirmed a restored site while the intact one was down

**Found by** a model that reproduced the recorded losses on real processes. The project had filed it as undetectable.

**How it showed.** A site sold its 90 units, and every node lost power 3 s later. The site and two of its three witnesses started on snapshots from before the sale, and the third
witness stayed down. The grant was `404`, and a 91st unit was sold.

**Cause.** Half of the remote witnesses ended the poll, and the others got one second. That suffices only if no witness has forgotten anything.
The twin that excused it, a power loss with one dead witness, proves that the shard must wait or lose. It does not prove that it must lose.

**Fix.** Voters that are no proven quorum wait for a response of every undrained witness, local or remote (rule 17 of [recovery](../spec/recovery.md), `rollback.pml`).
The rule only prolongs a wait, and needs no new message. It asks for a response and not for a record, so a cluster whose machines all run never needs an operator because of it.
The same rule ends the losses after [a missed drain](bug-undrained-witnesses-confirm.md), [in a grown cluster](bug-first-site-ignores-added-site.md) and [after a replacement](bug-former-voters-after-a-cut.md).

**A rejected attempt: a vouch after every power loss.** One condition, that a quorum without proof never ends its poll by itself, passed the reproductions of all four bugs, and also that of
a site which is rolled back after it sold during a cut. But two reboots at once, a site's power loss and every reboot with `replicas = 1` then stop sales until an operator vouches, where they take 0.1 to 0.2 s now.
That breaks the promise of progress under an ordinary fault with every machine up. It also makes the vouch a routine, and a vouch overrides the very witnesses that stop a rollback.

**Cost.** After two or three reboots, one unreachable witness stops the shard until it starts or is drained, or until a vouch. So does a cut to any one site, where half of them used to suffice.
With `replicas = 1` that applies to every reboot. Process restarts, and a single reboot of three voters, are unchanged.

**Oracles.** The stall oracle permits exactly that wait (`canReachRequiredWitnesses`). The loss oracle now counts any one witness with the commit, reachable or not, where it used to need a whole reachable site.
Directed tests that had a power loss beside a stopped witness now restart the processes, drain the witness or wipe it, so that each still depends on its own rule, as its failpoint shows. Those that need a fork get it by a vouch.

**Tests.** `TestRestoredWitnessesConfirmNothingWhileAnotherIsDown` fails under `unresponsive_witness_skipped`. `TestPowerLossWaitsForAStoppedWitnessUntilItsStartOrDrain` shows the cost.

**No record of a long absence can end that wait.** Suppose that the voters, or any other witnesses, record that a witness is dead. The volumes are saved. A cut begins, the witness returns on the shard's side of it and records a sale, and it stops again.
The voters are rolled back. Every running node now sees what it would after a power loss at the start of the cut, so skipping the witness loses a sale that it has (`TestLongAbsentWitnessCanHoldTheOnlyRecord`, for a local and a remote one).
[A fence](bug-reboot-beside-an-absent-voter.md) was tried for a voter, because the shard can refuse to commit with it. Withholding reports from a returned witness would only leave the same sale without any record.
A drain is the operator's consent to that loss. [Retirement](witness-retirement.md) later accepted it for a witness that has long been dead, and replaced that test.
