# Off-site copies, backups and remote durability

**Problem.** All three replicas of a shard are in one site, so a destroyed site lost every order, and there was no backup. A recovery needs only the record log.

## Choices

The alternatives were reasoned about, and not built.

| Question | Choice | Alternative |
| --- | --- | --- |
| How a holder stores the log | `recordlog.Store` without an index, which has checksums, gaps and compaction. Its sync and the saved length take five flushes, so a journal takes most syncs with one | A format of its own, with a second compactor |
| Who batches | The leader sends twice a second, or at once for a waiting write. The holder syncs everything | Late acknowledgements by the holder: the transport dials a peer directly after 600 ms without a response |
| Which node | The longest existing copy among two fixed candidates per site, and otherwise the site that responds first | The holder in the shard's rows: a commit per change, and lost with the site |
| Where holders are recorded | On one more node of the holder's site, which costs a local round trip | Consent whenever any node is down: it misses a wiped holder, and asks always in a large cluster |
| A diverged log | The old copy stays, and the leader selects another node | Numbered branches at one holder |
| Deleted pools | The leader names the freed pools | Copying the log again after each compaction |
| Idle shards | One probe a minute | None: a wiped holder would go unnoticed until the next write |

## Measurements

On 32 dedicated cores, with all nodes on one disk.

| `onsale-15`, three alternating runs | Without copies | With copies |
| --- | --- | --- |
| Ordinary p99, ms | 6.88, 8.57, 6.85 | 8.26, 6.85, 6.50 |
| CPU per response, µs | 925, 916, 903 | 918, 926, 917 |

The medians differ by under 1%, but single runs of either build differ by 25% in the p99. `docs/performance.md` has the waits and the catch-up.
At 33,333 attempts/s the CPU was still equal, but the p99 was 9% higher in both pairs of runs that the host left nearly undisturbed. That is above the target of 5%, and within the spread of either build.
The p99 during a catch-up was 1.0, 2.0 and 2.5 times the steady one, the last two while the host withheld CPU time. Neither was investigated.
In the simulator, a 3-minute cut left 51 MB, which took 6.6 s, at a p99 of 7.0 ms against 7.2 ms during the cut.

## Mistakes

- The first draft remembered remotely durable calls in a map at the leader. A duplicate's response after the first had timed out would not have waited. The flag is now a bit of the call's id.
- The first restore of a whole cluster found no pool's limit. A creation wrote no record, and every test of a lost site had learned the limit from a surviving peer.
- A longer copy first counted as diverged only after the leader's next commit, which proves that no successor wrote it. An idle shard then never reported it. Four rounds of queries replace that proof.
- The simulator's clone of a disk is fully durable, so it cannot show a missing sync. The check uses `CloneSynced`.
- `TestReplicationCost` allows 4 more packets and 10 more wake-ups per busy shard and second, which is two updates. Its limits for idle shards are unchanged.
- The backup first read all shards in rounds of one chunk each, so a lost shard added its timeout to every 512 KiB of the others. Each shard now has its own loop.
