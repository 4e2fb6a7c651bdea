# One waiting request made holds expire 14 s late

**Found by** a model that tested the escrow core.

A starving request pauses each invalidation for up to 3 s. Only 4,096 of a pool's expiries wait at a time, and each group started that pause again. It is now measured
from the hold's `expires_at`, across a handoff too. The fix of the starving request had already hidden the symptom on real processes.

**Test.** `TestWaitingRequestPausesExpiriesOnce` had 12,288 of 16,384 holds left after 5 s.
