# A silent local site failed the writes of a healthy one

**Found by** a model that tested the clients on real processes.

**Symptom.** All 40 nodes of a quiet proxy's site were paused. Its first six grants with ids of another site got `503`.

**Cause.** A write for another site goes through a local node. Idle streams to paused nodes stay open, and the call tried each for 250 ms.

**Fix.** From its fourth attempt, a call whose last stream failed goes straight to the shard's leader.

**Cost.** Such a call can open a connection to another site.

**Test.** `TestRemoteWriteLeavesASilentLocalSite` fails without the fix.
