# A snapshot never crossed a slow link

**Found by** a model that tried snapshots over a simulated link of limited bandwidth. It was not repeated on real processes.

**Symptom.** A follower that needed 16 MiB had not installed them after twice the time that the link requires: at 2 Mbit/s, and at 20 Mbit/s with the
[larger chunks](bug-only-follower-needs-snapshot.md) of a shard that waits for it.

**Cause.** The follower repeated each chunk request after 200 ms. If a chunk took longer than that, its copies filled the link, and the heartbeats waited behind them.

**Fix.** A request is repeated only once a later message of the leader has arrived. The follower also halves or doubles the size, between 64 KiB and the
full size, so that a chunk takes just under 200 ms. It keeps that size across an election, which a large chunk may have caused.

**Result.** The transfers take 1.05 to 1.42 times what the link requires.

**Cost.** A chunk request has one more field, which changes the peer protocol. The first chunk still has the full size.

**Test.** `TestSnapshotCrossesASlowLink`. Three of its four cases fail without the fix.
