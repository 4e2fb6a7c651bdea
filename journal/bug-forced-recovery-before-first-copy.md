# A forced recovery asked for consent on an intact cluster

**Found by** `TestLoadedDirectoriesReplayEveryResponse/format=2/seed=5`, once [a new leader's queries](bug-new-leader-overlooks-former-holder.md) had shifted its timing.

**Symptom.** `cluster recover --force`, within a second or two of an upgrade from a format without off-site copies, asked for `--accept-loss` because no node had recorded a holder. A repeat did not help.

**Cause.** The command retired a shard that had not yet made its first copy. A retired shard makes none, and a record that never existed looks like [one that was lost](bug-holder-record-lost-with-disks.md).

**Wrong guess.** The queries were blamed and reverted. Without them, at least 19 of 120 seeds of that test failed in the same way.

**Fix.** Before a forced recovery retires a shard without a record, it waits up to 5 s for one. With it, none of the 120 seeds fails. The rule for consent is unchanged.

**Not chosen.** No consent if every replica's log survives. Those logs can be rolled back or unapplied.

**Cost.** A forced recovery of a shard that cannot make its first copy retires it 5 s later, unless it has `--accept-loss`.

**Tests.** `TestForcedRecoveryWaitsForTheFirstOffSiteCopy` and `TestForcedRecoveryNeedsConsentIfNoOffSiteCopyIsMade`.

A second model reviewed the fix, and saw its test fail without the fix.
