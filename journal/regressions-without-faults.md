# Did the new features slow down the old workloads?

## Problem

Placement may make no fault-free workload's p99 or CPU over 10% worse. [That was checked](placement.md#without-faults) on real processes for two workloads only, and against the commit before placement.
This check covers all 13 fault-free workloads of the release `ac715e8`, and compares with that release. It therefore includes every other change since, and cannot attribute a difference to placement.

## Real processes

Three alternating runs over plain HTTP on an idle 32-core machine. The first three workloads ran at once, on 12, 12 and 8 cores, and the last two at once on 16 each. They shared one disk, so their waits are
longer than those of a run alone. The host withheld 48 to 121 CPU-seconds from each run of the first series, and 1 to 67 from those of the second. Cells are medians, the release's first, and waits are in ms.

| Workload | Build | Grants' p99 | Refusals' p99 | Releases' p99, open pools; sold-out pools | CPU per response, µs |
| --- | --- | --- | --- | --- | --- |
| `checkout-holds` | `1c12b4f3` | 23.4 → 20.2 | 24.8 → 21.1 | 23.4 → 20.6; 40.7 → 34.0 | 516 → 466 |
| `moving-hot-spot` | `1c12b4f3` | 23.7 → 21.0 | 178 → 31.1 | **150 → 177**; 174 → 164 | 574 → 528 |
| `remote-releases` | `1c12b4f3` | 20.6 → 16.5 | 28.2 → 26.4 | 247 → 238 | 919 → 845 |
| `resale-churn` | `e755cfbe` | 124 → 112 | 116 → 104 | 198 → 208; 289 → 285 | 839 → 756 |
| `small-pools` | `e755cfbe` | 152 → 148 | 183 → 169 | 105 → 108; 338 → 332 | 1,972 → 1,813 |

One of the release's runs of `moving-hot-spot` stalled, with a grants' p99 of 913. [The manual](../docs/performance.md#the-on-sale) has `onsale-15`.

## Simulator

Each workload ran with both kinds of ids and seeds 1 to 3, at the lengths of `BenchmarkWorkloads`. `tiers-1000` ran for 4 s, and `onsale-1000` for 1 s with the Go client's ids and its hot show from 0.5 s.
Those two had each build's default of 200 or 40 shards per site, without spares.

These median p99s of `1c12b4f3` are over 10% worse than the release's. No workload's packets or fsyncs per response are.

| Workload, ids | Calls | `ac715e8` | `1c12b4f3` |
| --- | --- | --- | --- |
| `endgame-200`, hashed | Attempts with seats; refusals | 133; 268 | 260; 332 |
| `sold-out-200`, hashed | Attempts with seats | 143 | 162 |
| `bulk-cancel-200`, hashed | Refusals; the hot shows' first sales | 117; 12.4 | 151; 14.0 |
| `tiers-200`, client's; hashed | Releases | 72; 95 | 85; 109 |
| `tiers-1000`, client's | Releases; pools of 560 units | 9.1; 7.8 | 74; 10.2 |
| `tiers-1000`, hashed | Releases; refusals | 9.7; 171 | 12.1; 345 |
| `moving-hot-spot`, client's; hashed | Releases | 138; 141 | 155; 157 |
| `resale-churn`, client's | Refusals | 40 | 47 |
