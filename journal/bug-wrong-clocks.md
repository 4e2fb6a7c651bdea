# Wrong clocks cause a false refusal or an early expiry

**Found by** a model that listed the documented limits. Both are open, and were tried only in the simulator.

**A suspend that both clocks miss.** The resumed site uses leases that have expired, for up to 1.5 s. Its inputs are those of a site that never stopped, so no local
rule helps. Only a round trip to every site for each refusal would, which [leases exist to avoid](suspended-clocks.md). That was not built.
`TestKnownBugSuspendThatBothClocksMissCausesNoRefusal` shows it.

**A forward jump of the wall clock** expires holds early. A leader cannot tell it from a suspend that its monotonic clock missed, or from the correction of a slow
clock, after which the holds are due. A new leader has no earlier reading at all. Nothing is oversold: the confirm gets `409 expired`.
`TestKnownBugForwardJumpOfWallClockExpiresNoHold` shows it.
