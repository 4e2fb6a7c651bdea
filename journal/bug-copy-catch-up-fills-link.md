# The catch-up of the off-site copies made a healed site unreachable

**Found by** a model that healed a cut on a link of 100 Mbit/s. Calls to the other site got `503` for 34 s.

**Cause.** Each shard sent 8 MB/s with up to 8 MiB unacknowledged, whatever the link carried. Calls and probes waited behind those chunks for seconds.

**Fix.** A session has a window of unacknowledged bytes, from 32 KiB to 8 MiB. It halves when a chunk's round trip exceeds the session's shortest by 150 ms, and grows otherwise. In the same case, with 300 MB of
backlog, the longest call from 10 s after the heal took 0.36 s.

**Cost.** A holder's slow sync looks like a full link, and slows its copy. The smallest windows of 100 shards still queue 3 MiB.

**Test.** `TestCopyCatchUpLeavesANarrowLinkUsable`.
