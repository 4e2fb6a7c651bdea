# A busy Go program refused its own calls after a short fault

**Found by** two models that reviewed the [rule for a saturated process](bug-client-collapse-in-overload.md).

**Symptom.** With four busy goroutines on two cores, a `SIGSTOP` of 1 s made the client refuse 13,686 of 80,000 calls. A build without the rule granted about that many more.
After the nodes had paused for 1.5 s, 2,000 callers fell from 25,000 grants a second to under 1,000 until the run ended.

**Cause.** Any 256 expiries in one tick started the shedding, also those of an outage. Refused callers then kept the CPU busy, and their expiries started it again.

**Fix.** Only a call that starts after its deadline counts, and only if that deadline is later than every refused call's. Shedding takes five such ticks in a row, or one within 2 s of the last shedding.
Five ticks every time let 20,075 calls expire in `TestSaturatedProcessKeepsDecidingCalls`, which allows 15,000.

**Measured** on real processes, on a shared machine. The rule refused nothing after that stop or that outage, with forced garbage collections, with a quarter of the CPU time (by signals), or in a burst of 40,000.
At three times the capacity, the last second's goodput was 36, 78 and 94%; without the rule, on fewer cores, it was 1% twice. An intermediate version had 0% in one of five runs, for an unknown reason.

**Cost.** A real saturation is noticed 0.2 s later.

**Tests.** `TestExpiriesWithoutSaturationShedNoOtherCall`, `TestRepeatedRefusalsDoNotProlongShedding`.
