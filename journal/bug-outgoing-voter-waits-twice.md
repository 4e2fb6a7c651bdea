# An outgoing voter waits for a second witness timeout

**Found by** simulator seed 9101856 on `badc6702`, and diagnosed by a model. It lost nothing.

**Symptom.** Every node of a single site was killed while a shard's membership was joint. One host, with a voter of both sets and a witness, stayed down. The shard committed nothing for the promised 2 s.

**Cause.** The outgoing voter is needed for a majority of the former set. It is also a witness of the new voters, which therefore have a witness quorum, wait `WitnessTimeout` for the stopped witness, and end their polls.
It is no witness of itself, so only one of its two witnesses responds, and `areProofsConfirmed` holds only once another voter has ended its poll. `awaitEvidence` then begins a second `WitnessTimeout`.

**It is no regression.** The directed scenario elects a leader after 2.24 s, on both `121a5fa5` and `badc6702`.

**Fix.** The outgoing voter begins its timeout once the witnesses that have responded are a read quorum together with itself, which is when the incoming voters begin theirs. What it needs to end its poll is unchanged.
Beginning at the start of the poll was rejected: the timeout could expire during a cut, and the first witnesses to respond after the heal would suffice, although another has the only later record.

**Test.** `TestOutgoingVoterWaitsForOneWitnessTimeout` fails without the fix.

A second model reviewed this by reading, saw the test fail without the fix, and found no defect.

A second model reviewed the fix by reading, and saw its test fail without it.
