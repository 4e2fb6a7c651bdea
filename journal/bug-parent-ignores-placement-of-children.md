# A parent ignores the placement of its children

**Found by** a model that tested a shop's workflows, on real processes. The bug is open.

**Symptom.** A site had 90% of each section by a placement. During a cut it sold only a fifth of their venue, which had no placement. Nothing said that it needed one.

**Cause.** A placement belongs to one pool, and a grant needs rights of every ancestor.

**Mitigation.** `pool import` names each ancestor without weights, and the manual states the rule.

**Rejected without a trial.** If the import placed the ancestors, a later import could not tell those weights from an operator's, and the API would still lack them.
A fix needs a parent's broker to learn its children's targets, which is a new message and a new policy.

**Tests.** `TestKnownBugCutOffSiteSellsItsPlacedChild`, `TestListUnplacedAncestors`.
