# A large request failed for as long as small ones arrived

**Found by** a model that tested the escrow core, without any fault. `rebalancing.md` had argued that nobody can starve.

**Cause.** A broker asked for exactly its shortfall, and newer requests took the gathered units at once. Each delivery was short by one round trip of sales.

## Fix

A waiting request has a position in one order: a Lamport clock that follows the wall clock. After 450 ms it gets *priority*, and demands carry the first
position and the units that such requests lack.

- Requests without priority get only the units that those leave, at every shard.
- A shard keeps its units for its first request with priority. If they do not complete it and an older request waits elsewhere, they go there.
- A request gets priority only on a complete estimate, and not while that shows too few reachable units. One that a cut makes uncoverable thus blocks nobody for long.
- A fallback broker does not know its site's units. A request now has its round of priority before it gets `rights_unreachable`; 5 of 300 seeds got a false one.

Under 450 ms nothing changes, so an on-sale is unaffected.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Strict order over all requests | At a round trip of 900 ms, 3 of 4 seeds had a request without a decision for 20 s. Timeouts moved each site's first position, so each yielded to the other's outdated one | A shard's requests share one position, which outlasts a timeout |
| Keeping units without reporting the count | **A regression**, found by a model that tested the change: a member that was never emptied kept its sales out of the bound. Its request could not be refused, and one pool gave `503` for 200 s | A gathering member reports its count |
| Arriving units move on to an older request | **A regression**, found by the same model: with raises and excess demand, units stayed in flight, where they prevent every refusal. 7 of 16 pools had timeouts, and now 0 | Units complete a site's own requests with priority first |
| A round of priority for every request beside a fallback broker | **A regression**, found by a model that reviewed the change: five excessive orders a second kept one shard first for ever. Orders of 1 unit took 2 s, and 10% timed out | Only a timeout keeps a shard's position. For 2 s after a failed round, larger requests than it gathered get none |
| Such rounds in the fallback broker's own site | **A regression**, found by the same model: no estimate includes the units that its members keep, so 7% of the orders of 1 unit got a false `rights_unreachable` | That site's shards get no such round. 0 of 630 failed on real processes |
| Regaining priority as soon as the estimate allows | The estimate counts moving units twice, so during a cut they circulated | The estimate must allow it for 400 ms |
| Serving smaller requests past the first while yielding; starting all paused invalidations together | The median and p90 of the longest wait hardly moved in 100 seeds | Dropped |

The first property test failed on only 1 of 64 seeds of the old code, because several donors each send the whole shortfall. With mostly one donor it fails on 7.
It missed the regressions, which needed a backlog of requests with priority.

## Cost

A starving request waits about 450 ms and a round trip. Other buyers of its pool can wait for that round trip. While a broker is down, `rights_unreachable` takes 450 ms longer.

Three alternating runs on an idle machine of 32 cores, `escrowd bench WORKLOAD --driver client --summary`, p99 in ms. `fbc2b8d` also has this release's other
fixes up to then, and lacks the fixes of the later regressions. The CPU time was not attributed; [the WAL's fix](bug-frozen-file-system.md) is known to cost some.

| Workload | Build | Grants | Refusals | Releases into sold-out pools | CPU per response, µs |
| --- | --- | --- | --- | --- | --- |
| `onsale-15` | `35de010` | 3.5–4.0 | 3.5 | 26–27 | 573–596 |
| | `fbc2b8d` | 3.6–4.0 | 3.5–3.8 | 28–30 | 754–760 |
| `resale-churn` | `35de010` | 60–61 | 40–56 | 234–237 | 652–670 |
| | `fbc2b8d` | 58–65 | 42–53 | 233–240 | 798–816 |

## Later changes

On slow links, invalidations could still keep a request from being refused until [its timeout](bug-timeouts-under-excess-demand.md).
The rules for a fallback broker above were later replaced by [a poll of its members](bug-fallback-broker-estimate.md).

## Tests

`TestNoRequestStarves`, `TestNoRequestStarvesDuringCut`, `TestRequestIsGatheredThroughFallbackBroker`, `TestGatheringDoesNotHideShortage`,
`TestExcessiveRequestsBesideFallbackBrokerBlockNobody`, `TestExcessiveRequestsInFallbackSiteHideNoUnits` and `TestUnitsDoNotCirculateUnderExcessDemand`. Each failed without its change.
