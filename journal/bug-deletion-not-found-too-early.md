# A waiting deletion got 404 while other shards could still sell

**Found by** a model that reviewed the code.

An unforced deletion that was gathering units got `pool_not_found` as soon as a forced one began. It now waits for that one, and gets its response.

**Test.** `TestWaitingDeletionJoinsForcedOne` failed before.
