# Refused deletions used memory without a bound

**Found by** a model that read the code.

**Cause.** An origin's leader kept the time of the last refusal for each pool name, also for names that never existed.

**Fix.** At 4,096 names it forgets them all, and treats every fence as having just advanced, as a new leader does.

**Cost.** A deletion that was refused before, and has waited over 450 ms at that instant, gets one `503`.

**Test.** One failed without the bound. It was deleted with these times, when [a key replaced the fence](bug-delayed-deletion.md#the-key-replaces-the-fence).

The same reading suspected a false `pool_in_use` from an audit whose shards are read at different instants. There is none: each change of a shard's `allocated` changes the pool's,
so if that is 0 throughout the call, every shard's figure is constant and the sum is 0.
