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

CI runs the linters, the models, the failpoints and the simulated packages concurrently. Tests in real time run afterwards, one target at a time.
