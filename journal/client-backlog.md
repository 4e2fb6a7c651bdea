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
- These changes kept 80% in every second at about 115,000 arrivals a second, and not from 150,000.
- Formatting the error of each expired call took 7% of the CPU. It is now formatted on demand, which showed no gain above the noise.

## Sustained overload

At twice a capacity of 110,000 a second, with deadlines of 2 s, 220,000 goroutines waited for a slot that almost none would get. An execution
trace showed what that costs. A collection took 330 to 480 ms, every allocating caller had to assist it, and the run queue grew. The links' readers
sat in that queue for up to 320 ms, with results in their sockets, and a link completes at most one window per trip through it. Go has no priorities,
so the only cure is a shorter collection, which means fewer goroutines.

| Option | Assessment |
| --- | --- |
| Refuse a call only if the queue cannot drain before its deadline | Rejected by calculation: the queue still grows to rate × timeout |
| A fixed limit on waiting calls | Rejected: a job that starts 400,000 calls with a long deadline must succeed |
| One limit per client, once it has been exceeded for a while | Built first. A cut would fill it, and make healthy shards shed |
| **A limit per shard, once the shard has been deciding calls beside its waiters for an eighth of the new call's timeout** | Bursts, outages and calls without a deadline lose nothing |

Lowest second's goodput in percent, one run each unless several are listed. The first three rows ran on a busy machine, against a capacity that was
measured with 4,096 callers. That understated it, and the benchmark now uses 12,000.

| Change | Client cores | Arrivals, thousands/s | Before | After |
| --- | --- | --- | --- | --- |
| Callers queue without the link's mutex, and the reader and writer allocate nothing | 6 | 210–220 | 38 | 48 |
| Shedding after a quarter of the timeout | 6 | 215–220 | 48 | 87 |
| | 4 | 224 | | 72 |
| That, and a link queue of two windows meanwhile; an idle machine | 8 | 225, 223, 321 | | 80, 91, 67 |
| A sixteenth of the timeout | 8 | 226, 253, 316 | | 79, 84, 76 |
| A sixty-fourth | 8 | 220, 204, 282 | | 73, 95, 79 |

The short link queue took the scanned stacks from 160–235 MB to mostly 40–60. Shedding sooner gains little, and refuses calls in overloads that
would have ended in time, so the choice is an eighth.

- **Wrong guess:** that the readers mostly waited for the link's mutex behind the callers. Removing that gained little by itself.
- **A limit that remains:** over half of the process's CPU goes to the callers' own goroutines, contexts and timers. When the host withheld CPU,
  the benchmark fell 2 s behind its schedule, its calls expired before the client saw them, and goodput was 0 to 5%. It now prints that delay.
- With four scheduling goroutines instead of one, new goroutines crowd out the readers while stacks are first allocated. The first second then had
  27 to 72%, and later ones 27 to 126% with a quarter and 63 to 117% with a sixteenth.
- A starved reader can let the response timeout expire. Failing the whole queue is probably what held a link's mutex for 350 ms in the trace. The ticker
  now passes through the run queue too. That was not measured by itself.

In three runs that alternated on an idle machine, the lowest second had 59, 76 and 88% at 294,000 to 358,000 arrivals a second, and `8ae7aad`
had 0, 0 and 2%. The goal of 80% was met in 31 of 36 seconds.

With 400,000 calls across a cut, one second in three runs still had a local p99 of 275 ms. In an earlier run with the collector's log, such a second
held a collection that the last arrivals had started. A forced one costs 18 to 19 ms, and 16 to 17 with as many goroutines that only sleep, so the client
cannot remove it while each call has a goroutine.
