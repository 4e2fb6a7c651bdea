# A refill of one unit too many stopped a broker

**Found by** a model that tested the escrow core.

With over 2^51 units, a member's share `free * rate / siteRate` could round to `free + 1`. The ledger's guard stopped the debit with a panic, so the
broker's node exited, and then its successor. `transferUnits`, through which every transfer passes, now limits the units to the free ones.

**Test.** `TestRefillNeverExceedsTheFreeUnits` panicked before. On real processes no node exited in 50 rounds; one used to in the fourth.
