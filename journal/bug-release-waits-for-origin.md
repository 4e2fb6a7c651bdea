# Releases at healthy shards waited for a stopped origin

**Found by** a model that tested the core, on real processes.

**Symptom.** After a sell-out, the pool's origin lost its quorum. Releases at the other shards of its site got `503`, their holds did not expire, and reads of those holds got `503`.

**Cause.** Members move their counts to their broker for the sold-out proof, so their releases need that broker, or else the origin. In the origin's site those are one shard.

**Fix.** Any broker whose count covers a release can apply it, with no change to the protocol's rules. While the origin is unreachable, a shard polls the other sites' brokers
for their spare counts, and hands each release to the highest. Trying handoffs in turn was not built: each rejection is a permanent record.

**Cost.** Four queries a second per site while a release waits. The broker that helps takes an overdraft once the origin is back, and until then has less count for its own site's releases.

**Test.** `TestReleasesAndExpiriesPassStoppedOrigin` failed before, and passes 100 seeds. On 15 processes in three sites, the release got `503` after 4 s before, and now `200` in 0.09 s.

## Still open

If no other site has count, as in a cluster of one site, the release waits, unless a buyer at its shard matches it. The member cannot tell a stopped origin from one that is cut off
and still responds `sold_out` from the count that it holds. A fix would make every refusal need a lease from every member, and was not tried.
`TestKnownBugReleasePassesStoppedOriginOfOnlySite` shows it.

Models that reviewed and tested the fix showed three more cases on real processes:

- **A healthy site that has lent its count cannot release its own grants.** That is new. The fix stays, because it takes releases beyond that site's sales, whereas before it every release in the origin's
  site waited. A broker cannot lend only what its site does not need: all of its count backs grants. `TestKnownBugHealthySiteReleasesAfterLendingItsCount` shows it.
- One broker must cover a whole release.
- A member also moves its count after an oversized request or a recall, so the pool need not have sold out.
