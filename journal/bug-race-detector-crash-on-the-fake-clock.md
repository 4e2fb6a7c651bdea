# The race detector crashed in tests on the fake clock

**Found by** CI, on a commit that had passed the same script on another machine. The tests of `internal/server/eventfeed` died with a register dump, of which the log kept only the end.

**Cause.** The dump's `rip` lies in the race runtime's `StackDepotBase::Put`, in the same test binary built again. Its loop was hashing a stack of about 2³² frames, so a shadow stack had underflowed.
All timers of a `synctest` bubble share one race context, and a timer that is already due runs on the thread that creates it. Two threads can therefore use that context at once ([Go issue 78156](https://go.dev/issue/78156)).
The feed starts such a timer for each read whose timeout has passed, while its test's responses fire from others. The product is not affected: real timers have a context per processor.

The fault was known. The transport's tests [already ran on one thread](test-suite-on-two-cores.md) for this reason, but the rule stayed in that package. Every other use of `synctest.Test` under `-race` could crash, and the feed's had passed CI by chance.

**Fix.** `fakeclock.RunTest` runs every bubble on one thread, and the linter forbids `synctest.Test` elsewhere. No limit, seed or workload changed.

**Cost.** The goroutines of these tests interleave but no longer run in parallel. The race detector compares happens-before relations, so it does not need them to.

**Tests.**

| With `-race`, on six shared cores | Before | After |
| --- | --- | --- |
| The feed's package | 2 of 16 runs crashed | 0 of 60 |
| `TestDueTimersOfManyGoroutinesAllFire` | 5 of 5 crashed, three with `SIGSEGV` | 0 of 30 |

**Review.** A second model made `RunTest` panic in a parallel test, and ran its callers (it only read the one in `internal/cli`). One is parallel, but runs alone in the child process of `ExpectFailure`. No assertion changed.
