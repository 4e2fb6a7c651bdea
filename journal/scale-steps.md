# What each step gained on 1,000 nodes

Commit `8ae7aad` stopped selling within 7 s on `tiers-1000`. Three changes followed: a budget on probes (step 1), ids that go to a pool's
rights, with 40 brokers per site (step 2), and count reports in place of the market and the per-shard floors (step 3).

Each row is one 20 s run through the Go client, and all ran on the same machines within 16 minutes. [Another page](earlier-measurements.md#figures-of-57ca07e)
describes setups B and C. Waits are in ms, and costs are per response. "Steps 1, 2" is commit `c4c93b2`, and "1 to 3" is `286410d`, each with the first
version of the probe budget and without a limit on yields. Steps 1 and 2 were not run separately. Every run with adaptive ids passed all checks,
the closing audit included. Differences under about a third can be noise.

| Steps | Setup, workload | Ordinary p99; worst second | Hot p99 | Longest attempt | Sold-out release p99 | Elections | Packets; rebalancing messages | CPU, µs; fsyncs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 2 | B, `onsale-200` | 14.5; 16.5 | 15.2 | 186 | 101 | 21 | 4.0; 0.15 | 900; 2.4 |
| 1, 2 | The same, one host in ten stopped for 200 of every 300 ms | 20.5; 26.4 | 24.8 | 465 | 455 | 6 | 3.5; 0.17 | 872; 1.9 |
| 1, 2 | C, `onsale-200` | 28.3; 38.4 | 63.5 | 500 | 721 | 148 | 5.9; 0.65 | 1,561; 2.4 |
| 1, 2 | B, `tiers-200` | 20.2; 24.4 | 162 | 532 | 700 | 17 | 5.5; 1.2 | 1,087; 2.5 |
| 1, 2 | The same with 10 brokers | 22.5; 26.6 | 163 | 496 | 655 | 8 | 4.3; 1.2 | 780; 1.8 |
| 1, 2 | C, `tiers-1000` | 26.1; 33.0 | 167 | 598 | 954 | 15 | 5.9; 1.2 | 1,348; 2.2 |
| 1 to 3 | The same | 24.7; 30.1 | 164 | 516 | 332 | 4 | 5.5; 0.59 | 1,301; 2.2 |
| 1, 2 | C, `tiers-1000`, hashed ids | **Collapse** | | | | 5,319 | 105; 116 | 7,037; 1.4 |
| 1 to 3 | The same | 1,966; 2,703 | 4,555 | 10,027 | 3,998 | 1,105 | 19.5; 8.4 | 2,670; 2.2 |

On other machines of the same kind, commit `8ae7aad` had an ordinary p99 of 15 to 22 for `onsale-200` and 37 for `tiers-200` on B. For `onsale-200` on C it had
54, a hot p99 of 8,258, and a longest wait of 13,304.

## What the runs show

- **Steps 1 and 2 end the collapse only for adaptive ids.** With hashed ids, goodput fell throughout the run, and 383,000 requests had no response
  9 s after the traffic ended. At 116 rebalancing messages per response, a budget on probes was not enough.
- **Step 3 ends that collapse with 40 brokers, and barely changes the ordinary p99 with adaptive ids.** It halves their rebalancing messages, and cuts the wait of
  releases into sold-out pools to a third. The run with hashed ids still failed, because two releases had no response 5 s after the traffic ended.
- **With hashed ids, the machines are saturated.** Those of the hot site were 8% idle and spent 49% in the kernel, against 45% and 38% with adaptive
  ids. The profiles of a broker and of another node are spread over the loop and the sockets. Slowness still created work: in 20 s, nodes reported an
  unresponsive peer 50,000 times, and yielded 417 times.
- **Ten brokers instead of 40 save 28% of the CPU and of the fsyncs.** The p99 was 11% higher, which one run cannot tell from noise.
- **1,000 nodes are not yet as fast as 200:** 1.3 times on tiers, and twice on the on-sale.

## The finished steps

These runs shared one set of machines for 35 minutes, and [another page](earlier-measurements.md#many-nodes-and-many-pools) has their table. The first run of `onsale-200` and
`tiers-200` on B, and those with 12 brokers, are from `e1b6a2b`. The other runs with adaptive ids also had the recall budget described below, which acts only
when a broker is unreachable. The table's run with hashed ids is from `8ea94d1`.

| `onsale-200` on B, alternating | Ordinary p99 | Hot p99 | Longest attempt | Longest release | Elections | Packets | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8ae7aad` | 15.5, 21.6, 27.0 | 23, 30, 38 | 598–659 | 1,221–2,736 | 8–15 | 3.8 | 914–927 |
| Steps 1 to 3 | 23.9, 28.4, 27.4 | 26, 36, 37 | 152–387 | 428–594 | 0 | 3.4 | 874–915 |
| The same with 12 brokers, beside the first pair | 18.2 | 25 | 169 | 424 | 0 | 3.3 | 750 |

**On 200 nodes with 400 pools, the ordinary p99 was worse in all three pairs**, by 54%, 31% and 1%. The generator's own lag moved with it: its p99 was 2.4, 4.3
and 6.6 ms in the old build's runs, and 3.6, 5.6 and 5.6 in the new. Two untested explanations are that ids by pool load the hosts less evenly, and that the
old client chose among more shards when it avoided a slow one.

On one quiet machine, three alternating runs each gave:

| p99 | `8ae7aad` | Steps 1 to 3 |
| --- | --- | --- |
| `onsale-15`, ordinary; hot | 3.71 (3.49–4.58); 5.89 (3.95–10.9) | 3.68 (3.62–3.81); 4.70 (4.48–5.05) |
| `resale-churn`, attempts while seats are left | 104 (103–111) | 59 (57–60) |
| Its refusals | 83 (82–96) | 43 (41–46) |
| Its releases into sold-out pools | 606 (582–627) | 238 (232–239) |
| Its rebalancing messages per response | 1.80 | 0.76 |

### Why the default stays at 40 brokers

Twelve brokers saved 7 to 28% of the CPU in six workloads and setups. Their ordinary p99 was 31.4 against 25.1 for `tiers-200` on B, 32.4 against 25.0 for `onsale-200`
on C, and equal for `tiers-1000`. With hashed ids, `tiers-1000` collapsed: 247,000 of 725,000 requests got a response, at 147 rebalancing messages each
and 2,719 elections.

### A budget on recalls gained nothing

We guessed the cause of that collapse from the code: a shard that finds its broker unreachable acts as the broker, and recalls each pool from
all 199 other shards. Commit `17e2f7c` limits those recalls to 100 messages a second per shard, and polls long waits less often.

| `tiers-1000`, hashed ids, 40 brokers | Ordinary p99 | Rebalancing messages | Elections | Without a response |
| --- | --- | --- | --- | --- |
| First version of the budget | 9,896 | 13.2 | 1,883 | 399 releases |
| No budget, 20 minutes later | 2,212 | 7.2 | 882 | 0 |
| `17e2f7c`, the next run | 3,326 | 7.7 | 961 | 0 |

The first version sent one recall per 500 ms, which could ask for counts only, and seed 505 then got `rights_unreachable` with the units in reach. Any
such budget does the same once it is used up, so we removed it. We did not run it with 12 brokers, and the guess is unconfirmed. The machines
are saturated in all these runs, and nothing yet refuses work for a whole site.

### Two defects that a seed led to

In seed 23425 a broker spread its first credit to a member without a quorum, while its own oversized request waited for counts. The directed test for
that fix still failed, which exposed the second: a recall that asked only for counts was never sent. One oversized request therefore gathered the rights
of every site, and was refused after 264 ms instead of 112.

## After the work on repeats and on the request path

[saturated-hosts.md](saturated-hosts.md) ended the collapse. With it, at `f675263` plus the wait for the commit in flight, `tiers-1000` with hashed ids had a p99 of 473 and
3.7 messages, and with 12 brokers 1,475 and 4.9. Ten brokers again saved a quarter of the CPU of `tiers-200` (649 and 714 µs against 918), at the same p99.

The current tables are from `d24a1ff`, except that A's first row adds the change for one-core machines in [active-shards.md](active-shards.md). A, B and C ran at the same
time on three sets of machines.

| Comparison on one set of machines | Ordinary p99 | Ratio | Target |
| --- | --- | --- | --- |
| `tiers-1000` on C; `tiers-200` on B | 25.6, 26.0, 24.6; 23.2 | 1.10 | 1.15 |
| `tiers-200`; `onsale-200`, on B | 20.4; 15.6 | 1.31 | 1.15 |
| The same on A | 33.0, 24.8; 21.0, 19.7 | 1.57, 1.26 | 1.15 |
| `onsale-200` on B; `8ae7aad`; the floor | 15.6; 14.3; 11.2 | 1.09; 1.39 | 1.0; 1.2 |
| With nonstop audits; without | 28.3, 30.3, 30.1; as in the first row | 1.18 | 1.2 |

Tiers cost more because a sixth of their requests go to small pools, each alone in its batch at one of 40 brokers. `bulk-cancel-200` on A had a release p99 of 379.
`overload-tiers` is only 1.4 times C's capacity, and B carried it at a p99 of 60. The load machines cannot offer five times the capacity of either.

## Lost runs

- The second and third runs on B were lost, because their output exceeded the size of one collection and the machines were returned unchecked. Most of B's rows have one run.
- Two runs of a million attempts a second on C ended before their read-back did. Their logs show a p99 near 1 s in the hot site, and a backlog of 11 s.
- A rehearsal reported "nothing acknowledged lost" as violated. Its schedule had killed `bench setup` before the last pools existed, and the
  checker assumes that all were created. `series.sh report` now names a failed setup.
- One series missed its start, because copying 3,400 certificates to 64 machines took 22 s. Copy first, and then choose the start time.

For later schedules: 1,000 nodes were bootstrapped 10 to 11 s after their start, and creating 13,200 pools took 15 to 17 s on either setup.
With adaptive ids, a part's read-back and checks took about 1 s.
