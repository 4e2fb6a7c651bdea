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

## Every shard behind at once

The tests above have one shard with a backlog. With all of them, the minimum windows add up, and each session takes the others' first chunks for its own shortest round trip. The minimum is now 4 KiB.
These are the failed calls to the other site, of about 100 in 20 s, with nine shards in the simulator. Three shards gave similar figures. It was not repeated on real processes.

| Link, KiB/s per shard | Minimum of 16 KiB | 16 KiB at first, then down to 4 KiB | 4 KiB (built) | 2 KiB |
| --- | --- | --- | --- | --- |
| 48 | 0 | 0 | 0 | 0 |
| 16 | 16 | 16 | 0 | 0 |
| 8 | 56 | 55 | 11 | 0 |

**Cost.** A new session needs two more round trips to reach any size, which a burst of remotely durable writes can notice. Each further halving would add another, so 2 KiB was not chosen.

**Still open.** Any fixed minimum fills some link. A window per site would need an exchange among all its leaders. A remotely durable write also waits for the whole backlog: a recovery can use only a prefix of the log,
so a copy of that write alone would not make it durable (`TestKnownBugRemotelyDurableWriteFailsWhileALogIsResent`).

**Tests.** `TestCatchUpOfEveryShardLeavesANarrowLinkUsable` fails without the fix. `TestKnownBugMinimumCopyWindowsFillTheNarrowestLinks` is expected to fail.

**Review.** A second model repeated the original case on real processes with this minimum: all 250 calls succeeded, within 0.25 s. It did not run narrower links, or measure a new session's first burst.
