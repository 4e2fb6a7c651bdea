# Blocked pools delayed the expiries of a healthy one

**Found by** a model that tested the core, on real processes.

**Symptom.** Twelve pools had 1,000 expiries each waiting for a stopped origin. The holds of another pool at that shard expired at 48 a second, up to a minute late.

**Cause.** Shares of the slots become equal only if slots turn over. A blocked expiry kept its slot for the whole outage, so a later pool got four.

**Fix.** A release or expiry without a reachable target returns its slot while its pool has more than its share. It has had no effect, and is repeated by its pool's queue, its home shard or its caller.

A model that reviewed this showed the same delay at a member whose serving broker waited for the origin: those expiries were handed off. After 3 s, a pool above its share now cancels up to 64 such handoffs at a time.

**Cost.** Each cancellation saves a record. Such a client's release gets `503 overloaded`. With many blocked pools a share is still small: about 76 slots beside 80 of them.

**Test.** `TestManyBlockedPoolsLeaveExpirySlots` failed before, in both cases.
