# Wrong clocks cause a false refusal or an early expiry

**Found by** a model that listed the documented limits. The first is open, and the second fixed. Both were tried only in the simulator.

**A suspend that both clocks miss.** The resumed site uses leases that have expired, for up to 1.5 s. Its inputs are those of a site that never stopped, so no local
rule helps. Only a round trip to every site for each refusal would, which [leases exist to avoid](suspended-clocks.md).
It was [built, but is not merged](suspended-clocks.md#a-round-trip-per-refusal), and neither is a [validation inside the site](suspended-clocks.md#validation-inside-the-site).
`TestAssumptionSuspendThatBothClocksMissCausesNoRefusal` shows it.

**A forward jump of the wall clock** expired holds early, and their confirms got `409 expired`. A leader now remembers its readings before each jump of 100 ms or
more, and a hold from before one keeps the time that it then had left, on the monotonic clock. `TestHoldsKeepTheirTTLAcrossForwardJumpOfWallClock` failed before.

A model that reviewed this showed that a backward jump before the forward one still made a hold early, or late. A leader now remembers both kinds, and uses the periods that contain the hold's
time of grant. `TestHoldKeepsItsTTLAcrossBackwardAndForwardJumps` failed before.

Another model that reviewed it showed that this left gaps. A new leader's slow clock could jump over an inherited hold's time of grant, which was then in no period, and a second
forward jump expired the hold. Skipped times now belong to the next period. `TestInheritedHoldKeepsItsTTLAcrossTwoForwardJumps` failed before.

The cost: a leader cannot tell a jump from a suspend that only its monotonic clock missed. If it still leads afterwards, its holds outlast `expires_at` by up to their
remaining time. That delays a resale, while an early expiry refuses a buyer who may have paid. `TestStoredDirectoriesOpen` had used a jump to expire a hold, and now restarts the node at the later time.

A new leader has no earlier reading, and cannot tell a fast clock from a long outage. A [logged shard time](shard-time.md) has since replaced these rules.
