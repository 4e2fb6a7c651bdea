# The catch-up of the off-site copies made a healed site unreachable

**Found by** a model that healed a cut on a link of 100 Mbit/s. Calls to the other site got `503` for 34 s.

**Cause.** Each shard sent 8 MB/s with up to 8 MiB unacknowledged, whatever the link carried. Calls and probes waited behind those chunks for seconds.

**Fix.** A session has a window of unacknowledged bytes, from 16 KiB to 8 MiB. It halves when a chunk's round trip exceeds the session's shortest by 150 ms, and grows otherwise. In the same case, with 300 MB of
backlog, the longest call from 10 s after the heal took 0.36 s.

**Narrower links.** A model that tested the core still got `503` for up to 34 s at 5 Mbit/s. The first chunk had 256 KiB, so its own transmission counted in the shortest round trip, and the window allowed that much queueing for good.
The window now starts at its minimum, which was 32 KiB. The same case then had no `503` from 10 s after the heal, and its longest call took 1.0 s.

**Cost.** A new session needs four more round trips to reach 256 KiB. A holder's slow sync looks like a full link, and slows its copy. The smallest windows of 100 shards still queue 1.6 MiB.

**Tests.** `TestCopyCatchUpLeavesANarrowLinkUsable` and `TestFirstChunkLeavesAVeryNarrowLinkUsable`.

A second model reviewed the fix by reading it, and saw its test fail without the smaller window.
