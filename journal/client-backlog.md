# A waiting call costs only its memory

## Problem

A call that found its shard's retry budget empty slept and tried again, two or three times a second. With 340,000 calls waiting across a cut, the client
spent its CPU on those wake-ups, and completed nothing for 12 to 43 s after the heal. Under overload, a link also failed each call that had queued
for half of its timeout, and the call then joined the pollers. In virtual time, 5,000 waiting calls woke 134,696 times in 10 s; now at most 320.

## Options

| Option | Assessment |
| --- | --- |
| At most 64 calls per shard poll the budget | The prototype. It keeps tokens, timers and a second queue, and does not bound the retries in progress after a heal |
| A call keeps a slot until it is decided | Rejected unbuilt: four calls that always time out would block a shard's other retries |
| **A slot per attempt** | Four slots probe a failed shard. Successes add slots, and failures halve them. The one timer belongs to a failed slot, not to a call |

## Measurements

`benchmarks/backlog`, six nodes on loopback, on a 32-core machine at a load of 7 to 40. Waits are in ms.

| 400,000 calls across a cut of 80 ms, client on four cores | Before, one run | Slots, three runs |
| --- | --- | --- |
| Local p99, healthy | 3.0 | 10.3, 3.9, 7.3 |
| Local p99 while they wait | Over 1% failed at the run's limit of 2 minutes | 6.6, 4.0, 5.2 |
| The same, in the second after the last arrival | | 93, 4.9, 5.8 |
| Results in the first second after the heal | | 5,500 to 7,700 |
| Time to drain | | 17 to 18 s |

The 93 matches a garbage collection: a traced run had one of 860 ms there, to scan the callers' stacks. The drain is 2,048 slots per round trip, on purpose.

Overload: twice the closed-loop capacity for 12 s, with deadlines of 2 s, and all nodes on one core. Other work shared that core, so the capacity
varied by up to a factor of two within a run. Figures are the lowest second's goodput, as a percentage of the capacity before the run.

| Client | Its cores | Capacity, thousands/s | Lowest second | Last six seconds |
| --- | --- | --- | --- | --- |
| Before | 4 | 124 | 0 | 0–3 |
| Slots alone | 4 | 132 | 1 | 1–2 |
| Slots, and a call that would be late never joins the link's queue | 4 | 120 | 1 | 1–3 |
| Before | 8 | 54, 56 | 6, 1 | 1–135 |
| Both changes | 8 | 55, 58 | 116, 89 | 89–174 |
| Before | 8 | 113, 117 | 3, 3 | 7–59 |
| Both changes | 8 | 76, 86, 96, 108 | 34, 35, 44, 0 | 0–151 |

- **Wrong guess:** that the pollers were the whole cause. At 250,000 arrivals a second, the callers' goroutines, contexts and timers help to fill four
  cores, and calls then wait in Go's run queue, which the client does not control.
- The goal of 80% in every second is met at about 115,000 arrivals a second, and missed from 150,000. In a traced run, each low second held a garbage collection
  of 0.5 to 1.1 s. A caller at that rate should set `ReturnOverload`, so that refused calls hold no stack; that was not measured.
- Formatting the error of each expired call took 7% of the CPU. It is now formatted on demand, which showed no gain above the noise.
