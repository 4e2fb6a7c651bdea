# The stream core on real processes

[The stream core](stream-core.md) was built in the simulator, where work takes no time. This is its first test on processes, by a model that did not write it.
"Old" is the same commit without the build tag `streams`.

## Speed

The machine had 32 otherwise idle cores, and the data was on a tmpfs. The builds ran alternately, three times each, and a cell has all three runs or their range.
Up to three clusters ran at once, each pinned to its own cores. No run was discarded.

### The burst

`escrowd bench workloads/record-burst-15.json --driver client --skip-reads --skip-faults --scale 0.5`, with nodes and generator on 12 cores, at `0e707404`.
The control has 1,000 times the limits, so nothing sells out. All 12 runs passed the history check.

| Measure | Old | Streams | Target |
| --- | --- | --- | --- |
| p99 with seats, ms | 307, 259, 237 | 227, 218, 232 | 200 |
| Generator lag, p99, which those include | 138, 29, 21 | 22, 11, 26 | |
| Sales, % of ideal | 99.96–100.05 | 99.79–99.83 | 99.5 |
| Records per response | 2.55–2.57 | 1.82–1.88 | 1.5 |
| Peer messages per response | 0.53–0.61 | 0.67–0.72 | |
| Servers' CPU per response, µs | 197–201 | 193–196 | |
| The same in the control | 137–139 | 137–141 | |

**The difference of the last two rows, 62 and 56 µs, is not the protocol's cost.** That was the planned measure, and a wrong guess. Every run used 299 to 319 CPU-seconds,
with or without a sell-out, probably because batches shrink while cores are free. The control has 45% more responses, since more holds are confirmed, and that alone gives the difference.

So a second series, at `0acd4934`, merged 25 s CPU profiles of all 15 nodes and counted the samples with a frame in `internal/escrow/`. That omits the transport and the messages' decoding.
The host withheld 7 to 67 of about 800 CPU-seconds per run.

| µs per response under `internal/escrow/` | Old | Streams | Target |
| --- | --- | --- | --- |
| The burst | 59.1–61.7 | 39.0–40.5 | |
| The control | 22.5–23.6 | 22.8–23.5 | |
| **The protocol: their difference** | 36.6–38.1 | **16.1–17.7** | 5 |

Of the stream core's 50 s in those samples, the largest self times were lookups in maps (2.0 s, and 1.2 s to compare keys), `Pool.getLink` (2.1 s), `Link.GetTransferred` (1.3 s) and `link.getPeerQuery` (1.2 s).
`getLink` follows a pointer for each link that it scans, and the last two are trivial getters. They are probably cache misses, which links stored by value would reduce.

### The old core's cliffs

At `0e707404`, unless a row says otherwise. The nodes share four cores and the generator has two, except that the venue has six for both.

| Case | Measure | Old | Streams | Target |
| --- | --- | --- | --- | --- |
| 20,000 attempts/s for 5,000 units, which are held for 1 s and abandoned; 15 nodes | One pool: p99, ms | 218, 186, 227 | 236, 202, 179 | |
| | 300 sections under a full parent: p99 | 1,676, 1,274, 2,039 | 236, 166, 236 | One pool's |
| | Its failed calls | 145, 0, 4,276 | 0 | |
| A sold-out venue of 300 sections, with 13,333 buyers and 2,000 refunds/s; 15 nodes | Buyers' p99 | 352, 365, 541 | 602, 713, 307 | 350 |
| | Refunds' p99 | 461, 514, 877 | 1,327, 1,204, 971 | |
| | Sales, % | 99.56–99.73 | 99.59, 97.92, 99.37 | |
| The same at `0acd4934`, after changes to the matching of returns | Buyers' p99 | 5,898, 631, 463 | 317, 299, 319 | 350 |
| | Refunds' p99 | 2,073, 938, 479 | 938, 934, 938 | |
| | Sales, % | 99.36–100.02 | 99.28–99.59 | |
| A million holds in 20 sold-out pools expire at once; 15 nodes | The last expiry, s | 14.3–17.0 | 6.5–7.4 | 4 |
| | Another pool's p99 over 20 s | 517–765 | 202–210 | 50 |
| | CPU per expiry, µs | 57–67 | 26–29 | |
| Saturated refusals among 300 sold-out pools; 12 nodes | CPU of a plain one, µs | 16–19 | 14–17 | |
| | CPU with 32 options | 238–307 | 33–46 | |
| | Their ratio | 14.9–16.2 | 2.2–2.7 | 2 |

In the run with 5,898 ms, the host withheld the most CPU time, and the generator's own lag had a p99 of 424 ms.

Creating a pool became dearer: 432–464 µs of CPU against 329–382, for 20,000 pools on six nodes at `c2b59ab3`. Those three alternating runs were on a busy machine.

## Faults

These ran on four shared cores of a busy machine, with the tagged build. None found an oversell, a false `sold_out`, a leaked unit or a stuck call.

| Check | Commit | Result |
| --- | --- | --- |
| The promise check's short set, three clusters at once | `e81ed6c3` | Stopped after four scenarios. Three missed the progress limit, with 27 to 33 machine stalls each and a load average above 80 |
| The same, one cluster at a time | `e81ed6c3` | 20 of 20 passed |
| 16 further scenarios, with the five disasters and growth | `068e76ac` | 14 passed; see below |
| 14 `bench` runs of 40 s with random faults of six kinds, on sold-out pools with holds, choices, exchanges, and carts or a parent | `e81ed6c3` | All passed |
| 120 rounds of a separate checker, with 97,117 calls | `e81ed6c3`, `c2b59ab3` | No violation. The longest wait after a heal was 1.3 s |

`bench` cannot combine carts with parents, and has no adjustments or deletions, which was the reason for the separate checker. Each of its rounds creates seven pools of 14 to 36 units on 9 or 15 nodes.
42 callers mix holds, carts, choices, amendments, raises and decreases, and one pool is deleted by force. One or two faults occur meanwhile: a kill of a node or a site, a pause, a cut or a one-way cut.
It checks each refusal against an upper bound of the allocated units, then audits the pools and buys the remaining units of those without a parent.
As a control, a build whose `Horizon.IsStable` always returns true had 29 violations in six rounds.

The two failures are open:

- **`sale-during-cut`: a hold expired late**, at least 2.04 s against a limit of 2. All nodes had restarted. Its shard had a leader for 0.96 s, and then moved to its preferred leader, which showed the hold 0.72 s later.
  The probable cause is that the first leader's grace period and its wait for inherited leases outlasted its term, and the second began its own. That is unconfirmed.
  Seeds 1 to 6 then passed on both cores at `c2b59ab3`. Their longest expiry delays were 0.10–1.06 s on the old core and 0.81–1.40 s on streams.
- **`site-lost`: a race in the check itself.** It writes the settlement's file from the calls that have ended. A grant with remote durability was still in flight while its cancel had been acknowledged,
  so its line lacked `request`, and `settle` rightly refused the file. That run ended before the settlement. A second one at `c2b59ab3` did not meet the race, and passed. `42b7daf4` fixed the check.
