# A site on snapshots resold a grant that its off-site copy had

**Found by** a model that reproduced the recorded losses. A site acknowledged a remotely durable grant, lost power and started on snapshots. It sold 91 of 90, while the status said "lost commits".

**Cause.** Witnesses got a report once a second, so the copy could be ahead of all of them. A recovering voter asks only witnesses. The new leader then found the longer copy, and only reported it.

**Fix.**

- A remotely durable response also waits until a witness in another site has synced its index. The leader reports at once for that.
- Each update of the copy follows a report to its holder, if that is a witness. The existing rules then halt restored voters before an election, and refuse a vouch.
- A leader whose log refutes the end of a copy commits a halt. The commit proves that no successor wrote the copy, so this needs no rounds of queries.

A witness replaces its record only if the report names that record. That would allow one report per round trip, and double the wait. It now also accepts a later report of the same term and
nonce within a second, which comes from the same process.

**Not chosen.** The copy's end as evidence in the poll. It has no Raft position, so every election rule would need a second comparison.

**Not covered.** If the holder is no witness, or the witnesses were rolled back without it, the shard serves until its first leader has that holder's response. Only ordinary writes depend on this in the first case.

**Cost.** A report to each remote witness per batch with a remotely durable write. In the simulator its p99 wait was 66.9 ms at a round trip of 56.7 ms. Such a write fails while no remote witness
is reachable, even if the holder is. A witness of an earlier build can add a round trip.

**Tests.** `TestRestoredSiteHaltsIfItLacksAWriteOfItsCopy`, `TestRemotelyDurableWriteWaitsForARemoteWitness` and `TestCopyOfRolledBackSiteIsKeptAndHaltsTheShard`. The last one and
`TestBackupOfRolledBackShardIsKept` replace a test that expected the shard to keep selling. `TestRevertedMoveWithoutAReachableWitnessEqualsARestart` now waits for the packets in flight after its cut:
the response to one of the new reports reached the reverted node, which then correctly refused to serve.
