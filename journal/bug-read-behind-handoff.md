# Reads got 503 for as long as their id's release waited

**Found by** a model that listed the documented limits, and again by one that tested the core.

**Cause.** The home shard [cannot know](bug-release-waits-for-heal.md#still-open) whether a handoff in flight has taken effect, so neither the old state nor the new one is certainly true.
An overdue hold whose expiry waits is neither `held` nor `expired`.

**Fix.** Once the release or expiry has waited 2.12 s, a search and a lease, reads report the state `releasing`, with `remaining` as it was before. An extra field beside the old
state was rejected: a program that ignores it would count a resold seat twice. The lower `remaining` was rejected because a failover can drop a release that has not been acknowledged.

**Cost.** `state` has one more value, which is an upgrade step. The checkers take its `remaining` as an upper bound.

**Tests.** `TestIDOfHandoffInFlightIsReadDuringCut` and `TestOverdueHoldIsReadWhileItsExpiryWaits` failed before. On real processes the read of such a hold got `503` after 3 s, and now `200` in 0.02 s.
