# What the fixes since `121a5fa5` cost

Each bug's file has its own cost. This one has the sum.

## Speed

`escrowd bench workloads/onsale-15.json --summary`, in three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine. Every run passed its checks.

| Measure | `121a5fa5` | `401ae703` |
| --- | --- | --- |
| Ordinary p50, ms | 2.62, 2.54, 2.50 | 2.56, 2.67, 2.42 |
| Ordinary p99, ms | 5.50, 5.15, 5.05 | 5.47, 5.76, 5.05 |
| Worst second's p99, ms | 7.84, 6.24, 6.01 | 8.64, 8.89, 8.38 |
| CPU per response, µs | 660, 646, 636 | 636, 666, 640 |

The medians of the p50, the p99 and the CPU time are inside the release's range, so the published figures stand. The worst second is about 2 ms slower in every pair. Its cause was not looked for.

A later comparison, by the same method:

| Measure | `121a5fa5` | `d40e33c2` |
| --- | --- | --- |
| Ordinary p50, ms | 2.62, 2.59, 2.53 | 2.85, 2.42, 2.54 |
| Ordinary p99, ms | 5.76, 6.72, 5.50 | 5.92, 5.02, 5.38 |
| Worst second's p99, ms | 8.26, 14.8, 7.74 | 8.32, 7.01, 7.29 |
| CPU per response, µs | 671, 654, 661 | 694, 653, 653 |

No median is worse than the release's, and the slower worst second did not recur. This workload has no carts, choices, parents or remotely durable writes, whose paths changed most.

A third comparison:

| Measure | `121a5fa5` | `6e419b1e` |
| --- | --- | --- |
| Ordinary p50, ms | 2.50, 2.59, 2.58 | 2.69, 2.75, 2.64 |
| Ordinary p99, ms | 5.28, 5.57, 5.25 | 6.21, 5.50, 5.28 |
| Worst second's p99, ms | 7.04, 12.8, 6.62 | 11.8, 6.59, 7.42 |
| Slowest grant, ms | 15.7, 19.3, 24.1 | 206, 243, 23.4 |
| CPU per response, µs | 659, 657, 649 | 676, 681, 661 |

The median p99 is inside the release's range. The p50 is 4% higher and the CPU time 3%, in every pair to some degree.
A slowest grant of 200 to 280 ms, always beside as slow a release of a sold-out pool, also occurred in 3 of 5 runs of `e5ea840c` and in 2 of 5 more of `6e419b1e`. Its cause was not looked for.

The last comparison:

| Measure | `121a5fa5` | `9da88f4b` |
| --- | --- | --- |
| Ordinary p50, ms | 2.53, 2.40, 2.59 | 2.51, 2.56, 2.61 |
| Ordinary p99, ms | 5.12, 5.31, 5.44 | 5.63, 5.05, 5.31 |
| Worst second's p99, ms | 6.17, 10.1, 10.4 | 10.6, 6.33, 7.17 |
| Slowest grant, ms | 229, 15.7, 16.3 | 54.8, 24.8, 241 |
| Slowest release of a sold-out pool, ms | 260, 49.4, 52.7 | 84.0, 594, 272 |
| CPU per response, µs | 647, 630, 649 | 662, 670, 664 |

The median p99 is the same, and the CPU time 3% higher. The slow grant occurred on the release too, so the fixes have not introduced it. These runs are too few to say whether it has become more frequent.

## Availability

- After two reboots, a shard waits for every undrained witness and spare. One dead node in another site then stops it until that is started, replaced or drained, or an operator vouches. The release resumed, and could sell units twice.
- A shard whose follower or off-site copy shows lost commits halts, where it used to sell on.
- A remotely durable write needs a remote witness as well as the copy.
- A disk's reserve cannot be sold into, nor the space that open holds need. A voter without space pauses. The waiting carts and choices of a shard are bounded.
- After two reboots a shard also waits for the witnesses of added sites.
- Holds expire up to 750 ms later after an outage.
- After `--assume-sold` a raise can stay off sale, and an ambiguous order of lost opens and closes leaves the pool closed.
- A remotely durable write waits for one more flush at the holder, 1 to 3 ms.
- A forward step of over 10 s in a wall clock counts as a reboot, so one on all nodes during a cut stops both sides until the heal.
- A site that is low on disk space refuses new pools in every site.
- During a cut, the `503` of a request that exceeds the reachable units takes about 0.9 s instead of 0.4 s while transfers flow.
- `--assume-sold` finalizes a pending upgrade.
- After a deletion or a recovery, a node's first writes to each shard take one more round trip, and a hold can wait 1.5 s for such a confirm.
- A node that starts during a cut refuses calls for the other sites after 3 s instead of 1 s, and `recover` can take 9 s instead of 3 s to find that a shard has stopped.
- A settlement refuses more files as ambiguous, among them a few true ones that the release settled by guessing rightly. Each refusal names its lines.
- A recovered shard frees no deleted pool's space until it is settled.

## Formats

Cluster version 9 gates [a few formats](../docs/formats.md#versions). All other changes append fields or records that the release ignores.
