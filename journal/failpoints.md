# Failpoints and rare-path counters

## Problem

At `0bc6e99`, one script applied 60 seeded bugs by replacing source text, and another found 17 rare paths by
searching for source lines in a coverage profile. Any rename broke them. For 11 bugs, the script only searched a
Spin model for a variant's name, so it ran no Go test of the rule. A rare path with a count of 0 failed nothing.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Keep the patches, and add Go tests | Leaves the product code unchanged, but still depends on source text |
| Failpoints in comments, expanded by a generator, as in etcd's gofail | No effect on a release, but ordinary builds do not type-check them, and they cannot be part of a condition |
| A function that returns false without a build tag | Type-checked in every build, and often one more operand of an existing condition. One test binary per package serves every bug |

A counter is a memory-mapped file, so that no package needs a `TestMain` to write its counts.

## Seeds or directed tests

Each of the first 46 failpoints ran on seeds 1 to 60, stopping at the fifth failure.

| Failing seeds | Failpoints | Decision |
| --- | --- | --- |
| 5 | 25 | 20 stay with the seeds, which also shows that the simulator's checks can fail |
| 1 to 4 | 5 | Directed test |
| 0 | 16 | Directed test |

Of the ten lease and handoff rules that relied on Spin, 60 seeds detected two. Their directed tests take under
20 ms each.

## Wrong guesses

- **"A branch behind a function that returns false is free."** The compiler removes the branch after escape
  analysis. `response_before_commit` passed its `*Response` to an interface method, which moved the response
  to the heap at 49 call sites of the release build, including the grant path. The binary contained no failpoint
  name, and the tests passed. A comparison of function sizes showed it. The runner now compares the compiler's
  allocation diagnostics with those of a build in which each failpoint is the literal `false`. That check is
  conservative: it also reports an allocation inside a failpoint's branch if the function is inlined elsewhere.
- **A failpoint counts against the inlining budget.** At `fb96c60`, a build with all calls deleted inlines one more
  function, `lease.(*Pool).inheritHolders`, which runs once per leased pool and election. Apart from it and its
  caller, one function differs in size, by 4 bytes. The runner does not check inlining.
- **The shortest failpoint may test another rule.** Skipping the outbox's commit check took one operand, but it also
  released transfers early, so the conservation check failed before any response was examined.

## Cost

With 47 failpoints and 1,000 seeds at `372ca24`, `make test-failpoints` took 2 min 42 s with `GOMAXPROCS=4` on a
busy AMD EPYC, and 549 s of CPU time. The seeds without a failpoint took 2 min 14 s of that.
