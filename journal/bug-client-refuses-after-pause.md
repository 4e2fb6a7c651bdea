# A busy Go program refused its own calls after a short fault

**Found by** two models that reviewed the [rule for a saturated process](bug-client-collapse-in-overload.md).

**Symptom.** With four busy goroutines on two cores, a `SIGSTOP` of 1 s made the client refuse 13,686 of 80,000 calls. A build without the rule granted about that many more.
After the nodes had paused for 1.5 s, 2,000 callers fell from 25,000 grants a second to under 1,000 until the run ended.

**Cause.** Any 256 expiries in one tick started the shedding, also those of an outage. Refused callers then kept the CPU busy, and their expiries started it again.

**Failed attempt.** Only calls that started after their deadline counted, for five ticks in a row, and no repeat of a refused call. That refused nothing after a stop, an outage, garbage collections or a burst,
or with a quarter of the CPU time. But a reviewing model's program called again with a context that a remote site's outage had expired, which looks exactly like a late start. Over 19,000 of its 32,000 local orders were refused.

**Fix.** The rule is removed. It cost sales in ordinary faults, whereas the collapse needs a program that starts more calls than its CPU can handle, and ends with that load.

**Cost.** That collapse is a known issue again: at three times the capacity, goodput falls to 1 or 2%.

**Test.** `TestLateCallsCauseNoRefusalOfOthers`. `TestKnownBugSaturatedProcessDecidesFewCalls` is an expected failure.
