# An outgoing voter waits for a second witness timeout

**Found by** simulator seed 9101856 on `badc6702`, and diagnosed by a model. It is open, and loses nothing.

**Symptom.** Every node of a single site was killed while a shard's membership was joint. One host, with a voter of both sets and a witness, stayed down. The shard committed nothing for the promised 2 s.

**Cause.** The outgoing voter is needed for a majority of the former set. It is also a witness of the new voters, which therefore have a witness quorum, wait `WitnessTimeout` for the stopped witness, and end their polls.
It is no witness of itself, so only one of its two witnesses responds, and `areProofsConfirmed` holds only once another voter has ended its poll. `awaitEvidence` then begins a second `WitnessTimeout`.

**It is no regression.** The directed scenario elects a leader after 2.24 s, on both `121a5fa5` and `badc6702`.

**Why it is open.** An earlier start of the timeout could let it expire during a cut. The first witnesses to respond after the heal would then suffice, although another has the only later record.
Counting the voter's own witness record, or skipping the timeout after another voter's poll, changes the rules of recovery. Neither was tried or modelled.

**Test.** `TestKnownBugOutgoingVoterWaitsForASecondWitnessTimeout` is expected to fail.
