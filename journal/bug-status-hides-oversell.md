# A status never showed `allocated` above `limit`

**Found by** a model that read the code. It was reproduced with scripted shards, since only a disaster outside the guarantees oversells.

**Cause.** Shards are read at different instants. A unit that is released at one and granted at another between their reads is counted twice, which looks exactly
like an oversell, so the status clamped every sum.

**Fix.** At any instants, `allocated + free - limit` sums to the units received minus the units sent. In a correct pool that is positive only if a shard was credited
after its sender was read. Each shard therefore reports whether it was credited, or changed its leader, in the last 3 s. If none was, and all readings lie within 3 s,
the excess is real and a complete status shows it.

| Option | Verdict |
| --- | --- |
| Show every sum, or mark an excess as incomplete | Ordinary resales of a sold-out pool would look oversold or incomplete |
| Audit after each excess | Every node would load every shard during a sell-out |
| Believe an excess that persists | A steady flow of units from one site to another causes a steady excess |
| Compare the totals of two consecutive sums | Sound, but the first read would wait for a second refresh |

**Unproven excess.** For 3 s after rights have moved, and while a status is incomplete, a correct pool can have the readings of an oversold one, so `allocated` stays capped.
The status now reports what the cap removed as `unverified_excess`: the two always add up to the sum that the shards reported (`TestStatusAccountsForEveryReportedUnit`).
Reporting only the part above `limit` was rejected, because an incomplete status also caps `allocated` at `limit - available`, which would have stayed silent.
A correct pool can therefore show an excess briefly, and a complete audit decides. The member is absent when it is 0, so lists do not grow.

**Failed attempt.** Marking an unproven excess as incomplete was implemented and undone. With expiring holds it marked 1 of 403 reads of a correct pool. But a model that reviewed it
resold one site's releases in another, 10 a second: a quarter of that site's reads were incomplete, and `pool get` exited with 4. That is worse than a capped figure after a disaster.

**Cost.** One byte per reading, and no message.

**Tests.** `TestStatusShowsOversellWhileRightsMove`, `TestIncompleteStatusShowsAnOversell`, `TestStatusExceedsTheLimitOnlyForAProvenOversell` and `TestSlowListShowsNoFalseOversell`; `TestCreditIsRecentAfterATransferOrALeaderChange` in the simulator.

**Review (model-labelled).** Six tests fail if `unverified_excess` is always 0, and `TestStatusAndListsReportUnverifiedExcess` if it is not rendered.
