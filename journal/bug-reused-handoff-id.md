# A handoff's id could repeat

**Found by** a model that reviewed the code. It was not reproduced on real processes.

The id contained the term, which repeats after an undetected restore or a vouch. The target would have replayed "applied" for another release, whose units would never
sell. Each term now starts at a random 64-bit number.

**Test.** `TestHandoffIDsDifferInRepeatedTerm` failed before.
