# The default tests sample their sweeps

## Problem

`go test ./...` took 30 minutes on two cores, and the simulator's package exceeded Go's timeout. The simulator's tests used 13 CPU-minutes
beside the fault sequences, and `replication/shard` 6.6. Tests that sleep count too, since two cores run two packages at a time: `cli` took 151 s.

## Options

- **`-short`** is opt-in, so the README's command would stay slow.
- **A build tag** hides whole files from `go vet` and the linter, and cannot sample a sweep.
- **An environment variable** (chosen) reaches every package, and the child processes of `knownbug`. With it, each test keeps its seeds and limits.

## Results

Each run had an empty build cache, and two cores that other processes also used.

| Default tests | Wall time | CPU time |
| --- | --- | --- |
| A sixteenth of the seeds, and most tests over 6 s skipped | 5 min 31 s, at a load average of 20 on 32 cores | 8.4 min |
| 27 more tests skipped | 5 min 57 s, at a load average of up to 305 | 7.8 min, of which the tests used 4.1 |
| The same again | 4 min 47 s, at a load average that fell from 91 to 9 | 7.6 min |

The simulator's tests needed tens of gigabytes, which had been blamed on large clusters that run in parallel. But a test of 36 small scenarios
used 5.9 GB on two threads. A finished subtest still references its cleanup function, and that held the scenario, so it now drops the simulator.

CI runs the linters, the models, the failpoints and the simulated packages concurrently. Tests in real time run afterwards.

## Shorter and steadier

CI took 1,200 to 1,300 s on 32 cores.

| Change | Expected gain |
| --- | --- |
| `go test ./...` had a stage of its own. Its simulated packages now run in the first stage, and Go caches their results. The rest runs after the runbook's tests, while only `cli` is still waiting | About 90 s |
| Four simulator tests ran before the parallel ones started, mostly on one core | Up to 90 s |

The balancers' tests, at 182 s, keep the machine to themselves: on busy cores, three of their five load cases failed.

The long tests of the other real-time packages passed on four busy cores. But when twelve copies of the transport's tests shared one, 14 failed. Thirteen of those, and their neighbours, now run on a fake clock with connections in memory, under the same limits or tighter ones.
The one that needs a kernel's packet filter keeps its 2 s. Bubbles of `synctest` run on one thread there, because timers that fire concurrently in one [crash the race detector](https://go.dev/issue/78156).

Property tests now have a fixed seed. Those of 21 packages, all but the proxy, also passed 5,000 random cases each.
