# A deleted pool's events

**Problem.** The feed skipped a pool's events from its tombstone on, and compaction dropped them seconds later. A consumer that was behind lost paid orders, and was not told.

**Rule.** A pool's records read as absent at its tombstone, as before. The feed and compaction keep them until the shard *frees* the pool, `event_retention` later. Pools are
freed in the order of their purges, so a tombstone stores its number, and one counter says which are free. A leader looks only at the oldest waiting row, however many there are.

**Telling a consumer.** Only the last was built.

| Option | Verdict |
| --- | --- |
| An error for a cursor before the last freed pool's deletion | It stops the events of all other pools, and no new consumer could start at the beginning |
| A flag in the page, and the number of freed pools in the cursor | It names no pool, and doubles the cursor |
| Report the gaps of compaction | They also hold refusals, and differ between replicas |
| **A permanent record at the purge, which is an event only once the pool is freed** | A consumer that passed it in time never sees it. Any other gets `purged` with the pool's name, exactly once per shard. Cursors do not change |

It can be a false alarm, for a consumer that stopped between the pool's last event and its deletion. A shard that first hears of a pool by its tombstone writes no such record,
or a new consumer would get one event per shard for every small pool.

**Cost.** A deletion frees no space for a day. The setting is read when the time is checked, and not stored, so lowering it frees a full disk.

**Left open.** The index keeps three versions of an id. A release from formats 1 to 5 names no pool, and needs its grant's record. If that id is used again during the retention,
and changes three times, the old release has no event.
