# A late expiry, or a false refusal

## Problem

[One run on 200 machines](record-on-sale.md#separate-machines) failed "no false `sold_out`". Its checker took each hold for gone 2 s after its TTL, so a true refusal beside an overdue hold failed in the same way.
The later runs allowed any lateness, and so checked no expiry at all.

## The checker keeps both bounds

A pool now has two upper bounds on its allocation: one from responses alone, and one that also assumes punctual expiries. What breaks the first is reported as before. What breaks only the second fails
"holds expire on time", whether it is a refusal, a read, a status or an audit. A property test shows that no other check depends on the assumption.

A series of only the overdue units would be smaller. It was not built, because rounding it and the first bound separately would make the check of coarse pools looser than before.

**That run cannot be decided.** Its records have only the second bound. The generator reads an abandoned hold 2 s after its TTL, so the assumption always came first, and the time of the read's response is lost.

## Attempts to provoke a false refusal

| Method | Runs | False refusals | Late expiries |
| --- | --- | --- | --- |
| `TestRefusalsStayTrueUnderStalls`: holds and carts on sold-out pools, 2 to 4 sites, 0.03 to 1 core per node, and up to 30 pauses, slow loops, slow links or slow disks of up to 6 s. The oracle is the committed counters | 1,000 seeds, with 2.1 million refusals | 0 | In 585 seeds a read of an expiry ended over 2 s after the TTL, and at most 21 s |
| A small `record-burst` with a TTL of 3 s, on 15 real nodes that share one or two cores, while one to three nodes of a site are paused for 1 to 5 s | 25 | 0 | 3 runs |
| The same with pools of 7 to 100 units, and half of the holds released | 12 | 0 | 6 runs |

In at least seven of those nine runs, true or undecidable refusals were flagged although no read showed an overdue hold. A read waits for its hold's expiry, so it rarely does. **That is the signature of the failed run**, and a pause is enough to produce it.

What each method can detect, with a safety rule switched off:

| Fault | Simulator, of 16 seeds | Real processes, one run each |
| --- | --- | --- |
| An instant lease is reused | 14 | Missed in all of three workloads |
| An expiry, or on real processes a release, ignores the floor | 5 | 43 violations |
| A new leader inherits no holders | 6 | |
| Four other rules of leases, which have directed tests | 0 | |

**Wrong guess: the benchmark would see the reused lease.** It learns of an expiry only 2 s later, and counts every concurrent grant first. So the evidence is the simulator's, and real runs exclude only gross faults.
The simulator lacks the real loop. By reading, that takes its events before it reads the clock, as [the leases](../spec/sold-out.md#clock-readings) require.
