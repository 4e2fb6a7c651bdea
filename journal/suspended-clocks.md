# Leases across a suspend

## Problem

Go's monotonic clock stops while a machine is suspended. A site that resumed after 2.5 s still held leases that their grantors had let expire, and responded `sold_out` for released units. `TestSuspendedSiteDoesNotRefuseFromOldLeases` showed that in 30 of 30 seeds.

## Options

| Option | Result |
| --- | --- |
| Read `CLOCK_BOOTTIME` (chosen) | Correct for holders and grantors, if the kernel knows of the suspend. Reading both clocks took 0.5 µs on a busy machine, once per loop iteration |
| Expire held leases when the wall clock gains (chosen) | Covers a hypervisor that corrects only the wall clock. A false detection costs one renewal |
| Add that gain to the monotonic clock | Not built. After an ordinary step of the wall clock, a grantor would expire leases that are still in use. `TestWallClockJumpDoesNotExpireGrantedLeases` guards against it |
| Clear every pool's leases | Not built. The work grows with the pools, and a lease grant in a socket buffer would be accepted afterwards |

So a leader keeps one timestamp, and a lease counts only if it was requested after it.

The gain accumulates, so that many short suspends are detected. It decays at 1/16 of elapsed time, because a tolerated difference in rate would otherwise expire all leases several times a second.

If both clocks stop and the wall clock is corrected only later, nothing local reveals the suspend. Only a round trip per refusal would, which is the cost that leases exist to avoid.
