# Which mechanisms pay

A model-labelled review of the design proposed six simplifications. This entry has the result of each.

## Resales across sites

A release into a sold-out pool can move to the site that has the buyers. That brought [overdrafts and detached handoffs](../spec/handoff.md), about 400 lines and
two known issues. The proposal was to hand off only inside a site, at the cost of "slower refusals", which had never been measured.

The variant clears `Targets` in `GetReleaseRouter`. These are p50 and p99 in ms, from one run of `BenchmarkWorkloads` each, in the simulator:

| Workload | Calls | With resales across sites | Without |
| --- | --- | --- | --- |
| `remote-releases` | Attempts that have seats, at the remote site | 4, 7 | **243, 743** |
| | Refusals | 4, 20 | **202, 738** |
| | Releases | 175, 208 | 165, 477 |
| `resale-churn` | Attempts that have seats | 4, 56 | 4, 59 |
| | Refusals | 4, 45 | 4, 50 |
| `onsale-15`, `checkout-holds` | All | | Identical |

**Kept.** The cost is not only to refusals. All 3,414 releases invalidated the pool's leases instead of 11, so the remote site's buyers waited for a round trip
at the median. One bulk cancellation in a site without demand would thus set the p99 of a whole sale.

## The pacer

The variant makes `getInterval` return 0. The simulator replayed 4 s of `onsale-15` under `LimitCPU`, and paces at any load, whereas a real node asks `/proc/stat` first. Three seeds differed by under 3%.

| Cores per node | Paced: p50; p99 in ms | Not paced | fsyncs per response: paced; not |
| --- | --- | --- | --- |
| 1 | 4.7; 7.9 | **2.5; 4.7** | 1.4; 3.3 |
| 0.35 | 5.0; 8.5 | **3.7; 6.6** | 1.4; 3.0 |
| 0.25 | 6.0; 10.4 | 5.7; 10.4 | 1.2; 2.4 |
| 0.18 | **8.4; 15.5** | 9.6; 18.3 | 0.8; 1.7 |

**It pays only near saturation.** Below that, a disk's jitter alone starts it. So the sampler cannot go while the pacer stays. [Flush pacing](flush-pacing.md) has the figures of real machines.

## The others

Each remaining mechanism was switched off by itself, under the default tests of `allocator` and the simulator's directed scenarios, or those of `wal`.

| Proposal | Result |
| --- | --- |
| One order for priorities and cart ranks | [Built](one-priority-order.md) |
| An id and one saved result for every write | Built for [deletions](bug-delayed-deletion.md), which removed the fences and kernel timestamps. The ring of results by call is **kept**: without it, a late copy of an abandoned raise takes effect, and a close has no original response. Its archive keeps a flood from erasing those results |
| Delete the second synced write of a flush | **Kept.** Without it, four tests of `wal` fail, among them the report of damage to an acknowledged block. It is now [concurrent with the first](commit-path.md), which removed most of its latency |
| One query for the polls of units, spare counts and decreases | **Kept**, in 245 lines. They differ in their recipients and in what ends them, so only the message would be shared |
| Without the poll of units | A request beside a broker without a quorum gets `timeout` after 3 s, instead of `rights_unreachable` |
| Without the poll of spare counts | A release times out while its pool's origin is stopped |
| Without the poll of decreases | A valid raise gets the final refusal `limit_too_large` |

`deadcode` found no function that neither a program nor a test reaches. Outside generated code, the 25 largest pairs of repeated lines were imports, declarations, or under ten lines of the same shape. Nothing was deleted.
