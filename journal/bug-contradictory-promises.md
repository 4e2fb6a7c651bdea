# The documents contradicted each other again

**Found by** a model that listed the documents' promises. Another model compared each pair of statements with the code.

## The product broke the stronger statement

| Statement | Break | Result |
| --- | --- | --- |
| `/healthz` is `200` while the process runs | The admission queue refused it after 0.75 s, so an orchestrator could restart an overloaded node or proxy | Fixed: it still waits its turn, and is then served. `TestLivenessProbeSucceedsWhileEveryClassIsShed` failed before. A probe's new connection can still time out |
| A complete status is at most 1 s old | Not before a settlement | [Fixed](bug-complete-before-settlement.md) |
| A hold never expires before its TTL, whatever a wall clock shows | A settlement compares `expires_at` with the recovered leader's wall clock | [Fixed](bug-settlement-trusted-one-wall-clock.md), unless every clock is ahead |
| Overload gets `503 overloaded` | Beyond the rate at which a node accepts connections, dials time out | Open. A `503` needs an accepted connection, and [the handshakes are the overload](connection-storms.md). The promise stays, and links to the known issue |
| Progress within 2 s on two intact voters | [A witness that lags beside a restored voter](bug-lagging-witness-is-outdated.md), elections on erratic disks, and a follower that needs a snapshot | Open. The promise stays, and links to the known issues |
| A placed pool keeps its shares | [A donor's leader changes](bug-large-request-drained-other-sites.md) after a large request, or every site restarts just after the call | Open. The same |
| One old disk causes no wrong response | [A memory snapshot beside a lagging voter](bug-undetectable-losses.md) | Open. The same |

## Sentences that were never true

The product's requirements need none of them.

| Sentence | Correction |
| --- | --- |
| A finished close "returns at the settlement" | It never lapses while another site survives: `TestRecoveredSiteSellsNothingOfAPoolWhoseCloseItHasLost`. After the loss of every site, [it needs its line](bug-restored-pool-reopened.md) |
| A settled hold with an unknown expiry gets its TTL again | Unless the lost orders may have its units, as the specification and the runbook said |
| A hold expires late only by the listed fractions of a second | Also for as long as its shard is overloaded or out of disk space, or its release waits for another shard, as other pages said. The promise is only that it never expires early |
| `KNOWN UNTIL` is the time of the last inherited record, apart from the listed cases | It is also unknown for a shard without a record, which only asks for more calls |
| No stopped shard of the known issues loses data | Those that end in a recovery can need the application's records |
| Any request with an id gets its original status | A `423` and a `503` are no outcomes |
| The feed has every change to a pool, and a `change_id` is unique | Placements have no event, and a change can have a second one. A consumer that dropped a repeated `opened` or `closed` would keep the overtaken state, so it must apply those |
| An operator can vouch for the survivor of two damaged disks | That is refused: `TestDamagedDiskIsNotVouchedFor`, `TestVouchCountsNoEmptyDisk` |
| A vouch needs two voters | It needs most, which is one with `replicas = 1` |
| An adjustment removes a returned seat from its row | A buyer can take the seat between the release and the adjustment. The manual now advises a refund without a release |
| In the API description: `pending_sites` omits schedules and placements, `409` omits `held`, the state's header omits amendments, no `400` is saved, eleven routes have no `503`, and deleted pools have no events | They follow the manual, as do the client's comments |
