# What each step gained on 1,000 nodes

Commit `8ae7aad` stopped selling within 7 s on `tiers-1000`. Three changes followed: a budget on probes (step 1), ids that go to a pool's
rights, with 40 brokers per site (step 2), and count reports in place of the market and the per-shard floors (step 3).

Each row is one 20 s run through the Go client, and all ran on the same machines within 16 minutes. [docs/performance.md](../docs/performance.md)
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
- **Step 3 ends that collapse, and barely changes the ordinary p99 with adaptive ids.** It halves their rebalancing messages, and cuts the wait of
  releases into sold-out pools to a third. The run with hashed ids still failed, because two releases had no response 5 s after the traffic ended.
- **With hashed ids, the machines are saturated.** Those of the hot site were 8% idle and spent 49% in the kernel, against 45% and 38% with adaptive
  ids. The profiles of a broker and of another node are spread over the loop and the sockets. Slowness still created work: in 20 s, nodes reported an
  unresponsive peer 50,000 times, and yielded 417 times.
- **Ten brokers instead of 40 save 28% of the CPU and of the fsyncs.** The p99 was 11% higher, which one run cannot tell from noise.
- **1,000 nodes are not yet as fast as 200:** 1.3 times on tiers, and twice on the on-sale.

## Lost runs

- A rehearsal reported "nothing acknowledged lost" as violated. Its schedule had killed `bench setup` before the last pools existed, and the
  checker assumes that all were created. `series.sh report` now names a failed setup.
- One series missed its start, because copying 3,400 certificates to 64 machines took 22 s. Copy first, and then choose the start time.

For later schedules: 1,000 nodes were bootstrapped 10 to 11 s after their start, and creating 13,200 pools took 15 to 17 s on either setup.
With adaptive ids, a part's read-back and checks took about 1 s.
