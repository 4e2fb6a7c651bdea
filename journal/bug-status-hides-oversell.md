# A status never showed `allocated` above `limit`

**Found by** a model that read the code. It was reproduced with scripted shards, since only a disaster outside the guarantees oversells.

**Cause.** Shards are read at different instants. A unit that is released at one and granted at another between their reads is counted twice, which looks exactly
like an oversell, so the status clamped every sum.

**Fix.** At any instants, `allocated + free - limit` sums to the units received minus the units sent. In a correct pool that is positive only if a shard was credited
after its sender was read. Each shard therefore reports whether it was credited, or changed its leader, in the last 3 s. If none was, and all readings lie within 3 s,
the excess is real and a complete status shows it.

| Option | Verdict |
| --- | --- |
| Show every sum | Ordinary resales of a sold-out pool would look oversold |
| Audit after each excess | Every node would load every shard during a sell-out |
| Believe an excess that persists | A steady flow of units from one site to another causes a steady excess |
| Compare the totals of two consecutive sums | Sound, but the first read would wait for a second refresh |

That still capped an unproven excess and called it complete, which was wrong for 3 s after an oversold pool's rights had moved. A correct pool can have the same
readings, so no figure is certain: such a status is now incomplete. An incomplete status stays capped, and the audit clamps no `allocated`.

**Cost.** One byte per reading, and no message. A correct pool is sometimes incomplete, and `pool get` then exits with 4. On nine processes in three sites, 18 buyers
kept a pool of 300 expiring holds sold out, and 1 of 403 reads was incomplete.

**Tests.** `TestStatusExceedsTheLimitOnlyForAProvenOversell` and `TestSlowListShowsNoFalseOversell`; `TestCreditIsRecentAfterATransferOrALeaderChange` in the simulator.
