# Oversized entries and packets

## Problem

A follower's decoder refused a replication message over 16 MiB. Only client calls checked the 4 MiB limit
of the open batch. Overdue holds expire at 128 per loop iteration, about 800 bytes each with long ids, so
a short pause in commits built a larger entry. The leader saved it and could never replicate it. A restart
did not help, since the longest log must lead.

Tests of the other producers found the same fault three more times:

| Producer, while no batch can be proposed | At `0bc6e99` |
| --- | --- |
| 10,000 expiries | A batch of 7.8 MB, which also refuses every client |
| Other shards' messages about 50,000 pools | 13.3 MB. Changed pool rows were not counted at all |
| 100,000 reads | All queued, because they write nothing |
| One envelope of 263,172 transfers | A packet of 69 MB, which the transport drops silently |

## Options

The first three were only reasoned.

| Option | Verdict |
| --- | --- |
| Raise the decoder's limit | The frame's 64 MiB is next, and stored entries have no bound |
| Bound every entry strictly, and drop a stored oversized one at start | Dropping is safe, since no follower has it. But a match is atomic, and one release with 32,767 grant requests writes over 30 MB. Any later producer that forgot the bound would stop a shard again |
| Fragment any large message below Raft | While it probes, Raft repeats the append after each heartbeat, so the leader would encode the whole entry ten times a second per follower |
| The follower fetches a large entry by position and offset (chosen) | The leader keeps no state. Raft's repeated append is the retry timer. One fragment in flight cannot overflow the transport's 8 MiB queue |

Back-pressure is then a matter of latency and memory, not of liveness. Each source has its own threshold.
With a single one, a mass expiry would keep the batch full, and all clients would be refused.

## Result

Three processes on one loaded machine, 600,000 holds with ids and a pool name of 250 bytes, all due together.
Two nodes were paused for 0.48 s during the expiry. Each row is one run.

| Run | Result |
| --- | --- |
| `0bc6e99` | 8 of 30 probe grants succeeded 8 s later. One WAL segment had 97 MiB |
| `0bc6e99`, restarted on those directories | 14 of 30 after 25 s |
| This design, on those directories | 30 of 30 after 6.0 s. Every hold had expired, with a balanced audit, after 12.5 s |
| This design, the same steps from empty directories | 30 of 30 and no hold left, 8 s after the pause |

`internal/testing/sim/testdata/oversized-entry.zip` is the small equivalent. The simulator of `0bc6e99` wrote it, with
an entry of 65 MiB that deletes absent rows and therefore compresses well.

## Wrong guess

The first unit test of expiries passed on the old code. Its pool was nearly sold out, so the expiries probably
waited for a lease instead of writing. With a large limit it failed as expected.

## Left open

- Waiting calls that finish together can still make an entry of tens of MB. It commits, but delays its node.
- An image stores its rows under a 32-bit length. A checkpoint beyond that now fails instead of replacing a
  valid file. That check has no test, which would need over 8 GiB, and nothing refuses the holds that lead there.
