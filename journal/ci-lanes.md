# CI runs in lanes with their own cores

**Problem.** CI took 24 minutes on 32 cores. Only its first stage could use them. Five more followed one at a time, because tests in real time fail on saturated cores: three of the balancers' five load cases had.
Each of those stages mostly waits, or uses a few cores.

| Option | Assessment |
| --- | --- |
| Run everything at once | The failures above |
| Run the simulations at idle priority beside the rest | Not tried. It packs best, but would still share each core's caches and its sibling thread with tests that have time limits |
| Fewer seeds or scenarios | Checks less |
| **Give each lane its own cores with `taskset`** | No test in real time shares a core with a simulation or with another lane |

The simulations, models and linters get 18 cores, beside lanes of 6 and 8. The promise check, which needs four cores per cluster, and the runbook follow on 20 and 12.
Two stages instead of one keep the total safe if the first lane grows, since it gets most of the machine. A machine with fewer than 32 cores runs the same steps one at a time.

Two repeats are gone. `make test-upgrade` builds one release instead of five, which [stored fixtures](full-stop-upgrade.md#fixtures) cover.
The real-time packages ran twice, the second time with samples of the same sweeps.

The shares come from one run of each step on two cores of a busy machine:

| Step | Wall time | CPU time | Remark |
| --- | --- | --- | --- |
| `test-real-time` | 434 s | 393 s | `internal/cli` alone takes 334 s |
| `test-race` | 277 s | 282 s | `httpapi` alone takes 139 s |
| `test-balancers` | 199 s | 131 s | One load case needs more cores: on two it failed in 4 of 4 runs with `443e1dfa` too. So its lane has 8 |
| `test-upgrade` | 374 s | 391 s | Its rolling upgrade missed the progress limit while a compiler shared the cores, and passed alone. So its tests no longer run beside each other's builds |
| One test of `test-runbook` | 33 s | 19 s | Nine at a time need about 5 cores |

That suggests about 10 minutes for the first stage and 4 for the second. `.ci/run` prints each step's cores, duration and end, from which the shares can be corrected.
