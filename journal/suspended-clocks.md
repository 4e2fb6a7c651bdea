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

## A round trip per refusal

That was built as an experiment. A refusal used only floors that had been requested after its call arrived. Brokers batched those requests every 10 ms, and told members which of their requests the floors followed.
`TestAssumptionSuspendThatBothClocksMissCausesNoRefusal` then saw no false refusal. The runs on real processes had four cores of a busy machine.

| Measure | Leases | A round trip per refusal |
| --- | --- | --- |
| Simulator: median refusal in `TestSteadyReleasesDoNotStarveRefusals` | 5 ms | 82 ms |
| Nine nodes, 15,000 attempts/s on 100 pools that sell out, round trips up to 150 ms: late refusals' p99, two runs | 54 and 58 ms | 295 and 334 ms |
| The same: rebalancing messages per response | 0.18 | 0.79 and 0.84 |
| 6,000 choices/s on a sold-out venue, before a burst: decided calls | 98 to 100% in three runs | 80% in one |
| 4,500 choices/s, after a burst | 100% in two runs | 98% in one |

It first seemed to break the promise of progress: 438 and 559 of 10,000 calls timed out under excess demand at 500 ms. After [the fix of that bug](bug-timeouts-under-excess-demand.md), one run had none.

**It is not merged, and no broken promise is known.** It needs a version gate, since an older broker confirms no request, and new rules in the specification and its models. Four simulator tests failed.
Three of them bound the refusals' waits at 10 ms, which no fix of this bug can meet, and the fourth, `TestRejectedRequestsDrawNoRightsFromAQuietSite`, was not traced. The long suite ran only in part.

The prototype is commit `af06087f`, which the next commit reverts. It needs `make generate`.

## Validation inside the site

A suspend of one machine suffices: `TestAssumptionHiddenSuspendOfOneLeaderCausesNoRefusal` hides 240 ms from a cut-off leader, which is too short for an election. Its followers' clocks do show that.

The refusal's own commit cannot carry their readings, because a refusal that is in the log is final: the next leader replays it. So a second prototype computed a bound, committed an entry, and only then refused the calls that had arrived before.
Every lease grant also waited for a new entry, since a deposed leader's confirmation rests on its clock too. It sent no readings yet, so these simulator figures are only the cost of the wait.

| Test | Leases | Validated by a commit |
| --- | --- | --- |
| `TestPacketsDoNotGrowWithSoldOutShows`: refusals' p50 and p90 | 2.9 and 4 ms | 7.5 and 11 ms, and fails |
| The same: flushes a second | 298 | 578 |
| `TestSteadyReleasesDoNotStarveRefusals`: refusals' p50 | 5 ms | 11 ms, and fails |
| `TestExcessDemandOnSlowLinksIsDecided` | Passes | Two calls time out, on one seed |
| `TestChoicesBoundTheirP95Wait` | Passes | Fails: 3 of 32 seeds exceed 300 ms |

It is not merged, and the last two failures were not traced. A query without a flush would wait less, and was not built.

**No evidence from inside a site ends the bug.** Take two runs in which a site is cut off. In one nothing else happens. In the other all its machines are suspended until their leases have expired, and another site releases a unit.
Its nodes see the same in both. So every refusal waits for another site, or a release waits for the heal of every cut, or one refusal is false.

By reading, the round trip per refusal is not enough either. A deposed grantor still trusts its confirmation, and a suspend between the responses of two sites adds up floors that were never true together.
