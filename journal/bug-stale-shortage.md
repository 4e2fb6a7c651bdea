# A member refused buyers on an estimate from before a release

**Found by** a model that tested the escrow core.

With a site down, a member trusted its last instant lease for 500 ms. Nothing updates such a lease, so it gave `rights_unreachable` while its broker had the released units.
A request now fails only on an estimate that was requested after it arrived, or on a lease that a release would have invalidated.

**Cost.** On an exhausted side of a cut, a member's `503` takes up to 25 ms longer. That pacing bounds the broker's load.

**Test.** `TestEstimateFromBeforeReleaseRefusesNothing` failed before. On real processes 0 of 8 buyers are refused, against 32 of 32.
