# A placed child ended its parent's creation weights

**Found by** a model that reviewed [the placement of parents](bug-parent-ignores-placement-of-children.md), on real processes. That fix had caused it.

**Symptom.** A venue was created with 80% in one site. After the deletion of one placed section, that site fell from 9,600 of its units to 4,000, and sold 4,000 of 4,580 during a cut.
A section's return to automatic placement, and the restore after a large request, had the same effect.

**Cause.** Those rounds must disregard the current distribution, and assumed equal shares instead. A creation's weights were not stored.

**Fix.** The origin appends them to its pool row, and sends them in its placement messages. Those rounds assume them, until the pool has a placement call of its own.

**Failed attempt.** As a mere prior they count as a demand for a 128th of the units, so one large order still took a third site from 10% to 6%. The rounds now ignore demand that would not have started a first round.

**Rejected.** Moving only the child's former share needs no stored weights. But a child that covered its whole parent would still end them, and a repeated round would subtract that share again.

**Cost.** One byte per pool row, and up to five per site at the origin of a pool with weights.

**Limit.** The weights are a hint that only the origin has. If `121a5fa5` has created the pool or rewritten that row, or the origin has been recovered, they are unknown, and those rounds assume equal shares (`TestKnownBugRecoveredOriginLacksTheCreationWeightsOfAParent`).

**Tests.** `TestDeletionOfAPlacedChildKeepsTheCreationWeightsOfItsParent`, `TestParentKeepsItsCreationWeightsUntilItsOwnPlacementCall` and `TestLargeRequestBesideAPlacedChildKeepsTheCreationWeightsOfItsParent` fail without the fix.

**Review.** A second model rolled nine real nodes from `121a5fa5` to this build, back and forth again under load, with weighted parents created at each step. Every audit matched the sales, under changed leaders too, and no node logged an error.

The last test first had 6,000 units, and failed. At that size the order is enough demand to start a round by design: on real nodes it also moved a parent without a placed child, and on `121a5fa5`. With 60,000 units the parent kept 10%, 80% and 10%, where it had 21% in the second site before. The size is thus right for the rule, which protects only against less demand.
