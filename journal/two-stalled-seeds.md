# Two seeds without progress

Seeds 22132 and 24771 of `TestSeeds` failed at `5e9fa35`. Both reach stalls in [the known issues](../docs/known-issues.md#stopped-shards).

## 22132: the oracle's backup changed after it was taken

In a cluster of one site, a voter was rolled back, replaced while it was down, and so became the only witness of two shards.
Two voters then lost power. A voter gets no reports, so the witness had only its old log, which confirms nothing. The shards need a vouch.

We suspected the stricter witness rules. But the oracle already permitted this stall if the backup's log was old. `BackUpDisk` cloned a map of
pointers, so it compared the applied index at the restore, not at the backup. It now copies the indexes.
`TestRestoredFormerVoterAsOnlyWitnessNeedsAVouch` fails without that.

## 24771: a snapshot in tiny chunks

One voter was down, and the other follower needed a snapshot with 1.2 MB of records. The seed draws `ChunkBytes=765`, where the default is 1 MiB.
The snapshot took 820 consecutive requests in 1.5 s, with no gap over 15 ms. Entries of up to 570 KB also travelled in fragments of 765 bytes.

| `ChunkBytes` from the vouch on | Time until all three shards had committed a write |
| --- | --- |
| 765 | 2.38 s |
| 1 MiB | 0.22 s |

The oracle's limit of 2 s ignores the transfer's size. It is unchanged, because an exemption for every snapshot would hide a transfer that
pauses or restarts. An allowance for each chunk that advances the transfer would not, but the simulator does not observe chunks.

Urgent chunks [now grow](bug-stalls-of-new-seeds.md) instead.

## The watchdog depended on speed

Seed 33 needs over 36 CPU-seconds. While several sweeps shared the cores, it exceeded the 2 minutes of real time after which a seed counted as an infinite loop.
That timeout is now 20 minutes. No limit in simulated time changed.
