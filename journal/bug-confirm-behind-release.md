# A confirm that arrived in time got `409 expired`

**Found by** a model that read the code.

**Cause.** Calls on one id run in order. A partial release into a sold-out pool can wait 1.6 s during a cut, and the confirm behind it was compared with the time at which it ran.

**Fix.** A call finds a hold overdue only if it was so when the call reached the shard's leader. That applies to every call, since a waiting read would otherwise expire the hold before the confirm.

A model that reviewed this showed on real processes that a later read could still overtake the confirm, in the turn in which a handoff's response unlocked the id. Waiting calls now run before the next event
(`TestLateReadDoesNotOvertakeBlockedConfirm`).

**Limit.** A confirm that gets `503` arrives anew with its repeat. For a change of leader, see [its own entry](bug-confirm-during-failover.md).

**Test.** `TestConfirmBehindWaitingReleasePrecedesExpiry` failed before.
