# A parent ignored the placement of its children

**Found by** a model that tested a shop's workflows, on real processes.

**Symptom.** An import gave a site 90% of each section. During a cut it sold only a fifth of their venue, which had no placement. Nothing said that it needed one.

**Cause.** A placement belongs to one pool, and a grant needs rights of every ancestor.

**First attempt.** The import only warned, which fixed nothing. Placing the ancestors had been rejected because a later import could not tell those weights from an operator's.
It can: an ancestor's weights count as derived while they equal what its children's current weights and limits give. Nothing is stored.

**Fix.** `pool import` gives an ancestor whose children all have weights the sum of their shares, and updates it with them.

**Cost.** One placement call per ancestor. After an adjustment of a child, or a placement of one by hand, the ancestor's weights count as an operator's, and stay.

**Still open.** A placement call changes only its pool, as the API says. Beside a child that follows demand, weights on the parent would stop that child's sales in a cut, so the import only warns.
Both need a parent's broker to learn its children's targets, which is a new message and a new policy.

**Tests.** `TestImportPlacesTheParentOfPlacedPools` and `TestPlanAncestorWeights`; for the open part, `TestKnownBugCutOffSiteSellsItsPlacedChild`.

A second model reviewed the fix with real imports and a cut. A child without weights that a later file adds leaves its parent's derived weights in place, without a warning.
On real processes a cut-off site then gave `503 rights_unreachable` for that child, and sold one that had weights. This is open, and has no test.
