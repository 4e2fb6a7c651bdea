# One Go client at twice the capacity stopped selling

**Found by** the overload benchmark of [the client's backlog](client-backlog.md), which had recorded it as a missed goal.

**Symptom.** At about 240,000 arrivals a second with deadlines of 2 s, goodput fell to 1% and stayed there for as long as the overload lasted.

**Cause.** Every refused call waited for a retry slot until its deadline, so hundreds of thousands of goroutines were alive. The garbage collections that scanned them
delayed the streams' readers until the calls in progress expired too.

**Fix.** Once a shard has been deciding calls beside a long retry queue for an eighth of a new call's timeout, that call gets `ErrOverloaded` at once, and the stream's own
queue is kept to two windows. A fixed limit on waiting calls would also fail a burst or an outage, which end in time; those, and calls without a deadline, still wait.

**Measured** with `benchmarks/backlog overload`: the nodes on one core and the client on four, all shared with other work, old and new alternately. Figures are the lowest
second's goodput as a percentage of the capacity before the run, and that capacity in thousands a second.

| Offered load | Before | After |
| --- | --- | --- |
| Twice the capacity | 38 (93), 36 (79), 1 (121) | 88 (77), 64 (98), 47 (100) |
| Three times, on a busier machine | 0 (53), 0 (62), 0 (43) | 82 (33), 0 (38), 2 (45) |

At three times the capacity the old client collapsed in its fifth second in every run. The new one held in one run, and collapsed in the sixth and the tenth second of the others.
Every run sold again once the overload had ended. Three further runs also timed the start of each caller's goroutine. It fell behind its schedule while goodput was
still about 100%, and goodput collapsed once that delay had reached the 2 s of the deadline. Those calls expire before the client gets them: the process lacks the CPU to start them.

**A regression on the way.** A model that reviewed the fix paused two of three nodes for 3 s under 60,000 to 90,000 calls a second. The backlog's drain counted as an overload, and up to 188,000
calls were refused where the old client mostly lost none. Waiting for the *whole* timeout in every overload refused none, but kept less of the gain: with nine client cores and a capacity of
about 145,000, its lowest second had 24%, against 66 and 79% with an eighth. So only a queue that has seen 1 s without a decision gets the whole timeout. With that, four such pauses
lost no call with either client, on a quieter machine. At twice the capacity, the lowest second had 122 (118), 101 (115) and 34 (171), against 138 (97), 37 (150) and 28 (130) before.
The capacities differ so much between runs that this shows no more than a likely gain.

**Cost.** In such an overload, a call can return `ErrOverloaded` before its context ends, without `ReturnOverload`. Its outcome is unknown, as that of the context's error was.

**Test.** `TestOnlyASustainedOverloadShedsCalls` in `client`.

## A process without spare CPU

**Wrong guess:** that the remaining collapse was out of the client's reach. Counting the calls by their state at entry showed that 30 to 75% of them arrived *just before* their
deadline. The delay of their start grows until calls become cheap, which was only at the deadline itself. The client sent each of these, and none had time for its response.

**Tried, and [undone](bug-client-refuses-after-pause.md).** A new call gets `ErrOverloaded` if its timeout is under 16 times the scheduling delay, which the ticker measures with `runtime.Gosched`. The delay of the start then settles
earlier, and the admitted calls complete. No other factor than 16 was tried.

| Option | Verdict |
| --- | --- |
| Apply that rule always | The prototype, with 82 to 114% at three times the capacity. Rejected on paper: a busy process would lose calls that succeed today, and callers that repeat a refusal at once would sustain the delay for ever |
| A fixed minimum timeout while many calls expire | Rejected on paper: a cut to one site would refuse the short calls to another |
| Apply it for 2 s after a tick with 256 expired calls | A client whose calls succeed is unchanged. Under a lasting overload a burst of calls expires every few seconds |

**Measured** with a copy of the benchmark that also counts refusals and expiries: 10 s of overload with deadlines of 2 s, then a quarter of the capacity. The machine was shared. Figures are
the goodput of the overload's last second as a percentage of the capacity, and that capacity in thousands a second.

| Load | Before | After |
| --- | --- | --- |
| Three times the capacity; nodes on one core, client on four | 7 (69), 2 (109), 2 (93) | 95 (82), 104 (81) |
| 1.3 times; nodes on four cores, client on two | 5 (138), 0 (167) | 0 (193), 10 (163) |

Every run, before and after, served the normal load within 4 s of the overload's end.

**Test.** `TestKnownBugSaturatedProcessDecidesFewCalls` models one CPU in virtual time. It decides 3,511 calls of a possible 38,900, and decided over 35,000 with the rule.

## A process that cannot start its calls

In the second row, about 125,000 arrivals a second per core took all of the CPU for the callers' goroutines, contexts and ids. Every call then returned at once, and goodput was still 0.
A control that made an id and no call also fell behind, at about 145,000 per core. Only the caller can start fewer. `TestKnownBugProcessThatCannotStartItsCallsDecidesNone` shows it in the same model.
