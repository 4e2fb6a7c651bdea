# After "Retire a region", off-site copies were on their shards' own machines

**Found by** a model that tested the runbook on real processes. It moved `fra` to the machines of `iad`, as the runbook permits, and then destroyed that region.

**Symptom.** The status was healthy, and remotely durable grants were on no disk outside those machines. They were lost, although a third site survived.

**Cause.** A leader took the first node of any other site that responded, and so preferred the site on its own machines.

**Fix.** A site whose undrained nodes share a peer host with the shard's site holds no copy, unless every other site does too. A leader ends its session with such a holder, and the status does not count that copy.

**Not chosen.** Falling back to such a site while the others are unreachable. A cut would then make writes remotely durable on the shard's own machines.

**Not covered.** The configuration has no regions, so other machines of the same region, or one machine under two addresses, count as another site.

**Cost.** The shards of both sites send their whole logs to a third site once, and their remotely durable writes then need that site.

**Tests.** `TestCopyLeavesASiteThatSharesItsShardsMachines` and `TestSitesOnTheSameMachinesHoldCopiesIfThereIsNoOther`.

A second model reviewed the fix on real processes, beside nodes of `121a5fa5`. If the only separate site is listed and not yet started, remotely durable writes get `503` until its nodes run.
