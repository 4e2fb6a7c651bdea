# Batches of holds outran expiry

**Found by** a model that tested the escrow core, without any fault. Lateness grew by up to 0.8 s per second, for every pool of the shard, and one
pool was `sold_out` 10 s after its only hold was due.

**Cause.** A turn expired at most 128 holds, but admitted any number. Once a hold is 750 ms late, each request now first expires two, so a shard that is behind serves requests more slowly.

**Test.** `TestHoldsCannotOutrunExpiry` reached 2.7 s before. On real processes that `sold_out` came at most 0.9 s late.
