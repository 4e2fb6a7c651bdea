# Simulator tests that passed by their seed

## Problem

Most directed tests ran one seed. Any commit that shifts the random sequence draws them again, and unrelated commits made two fail.
Each directed test was then run on 20 other seeds, except `TestThousandNodes` (12) and one that already takes 40. All figures are from the simulator.

| Symptom | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| Buyers wait up to 1.3 s when two brokers stop 1.25 s apart | 8 of 20 seeds | The limit of two withdrawals also ended the postponement, so the second withdrawal was published again in the same step | The limit only forbids a third withdrawal | 0 of 20 |
| Buyers wait 0.37 s after a broker's failover | 1 of 20 | A release arrived before the new broker subscribed, and its publication stayed for 0.4 s | It is withdrawn as soon as a deposed holder blocks it | 0 of 20 |
| `rights_unreachable` although running shards hold the units | 4 of 11 positions of a site's last running shard | Only eight shards of a site could be its broker | A response to a probe names a serving shard, which is a ninth candidate | 0 of 11 |
| `rights_unreachable` for a call queued behind a release, with every shard reachable | 15 of 20 | Two changes of broker postpone a publication for 3 s, which was also the call's timeout | That timeout applies only behind a handoff | 0 of 20 |
| Over 5 messages per attempt under even demand | 1 of 40 | See below | Sites report their demand net of recalls | 0 of 40 |
| A small pool's release p99 exceeds 350 ms | 1 of 20 | The test: the p99 of 16 releases is their maximum | It adds seeds until it has 500 releases | 0 of 8, at most 345 ms |

A model that had not written it reviewed the replacement of `TestOnSaleWaits`, and found it at least as strict. The limits and workloads are equal, and at `0bc6e99`
the quantile rounded down, which ignored the slowest of the small pool's 17 releases. Over 100 seeds that pool's release p99 was 337 ms at `0bc6e99` and is 348 ms,
against a limit of 350 ms, so a shift of the random sequence can still fail the test.

The first change costs nothing at round trips up to 250 ms. At 450 ms the longest release of six seeds rose from 5.0 to 5.7 s, and at 900 ms from 7.6 to 8.0 s.

Probing every shard of a silent site was rejected without a measurement: during a cut, each node would probe up to 200 shards per site.

## Feedback between recalls and rates

A broker measures its site's demand by its refills. It recalls its shards' stock for a site that reports twice its rate, and then refills them. Those
refills counted as demand, so it soon reported twice the others' rate itself. Sites that sold 840 units a second reported up to 4,400.

| 40 seeds, 100 shards | Messages per attempt: median, max | Seeds in which the grants' p99 exceeds 10 ms | Highest p99 |
| --- | --- | --- | --- |
| Before | 3.52, 5.55 | 1 | 47 ms |
| Recalled units are discounted everywhere (commit "Discount recalled units from a site's measured demand") | 3.68, 4.44 | 9 | 94 ms |
| **Only in the rate that other sites are told** (chosen) | 3.49, 4.11 | 3 | 56 ms |

## Wrong guesses

- Starving buyers were blamed for the 3 s postponement. In 24 runs without faults no call took over 2 s. The three slow seeds that were traced all had
  shards returning to their nodes one after another, seconds after the heal.

## What remains

- Those returns still add up. In about 5,300 random seeds, the longest call that started 2 s after the heal or later took 3.77 s. At 4 s it would get `timeout`.
