# A parent's surplus ignored its placed children

**Found by** a model that looked for the cause of [the ignored raise](bug-raise-of-parent-ignores-placed-children.md) elsewhere, in the simulator.

**Symptom.** A section was placed at 60%, 20% and 20%. After the first site's recovery and settlement, that site had 44% of the venue.

**Cause.** A surplus is shared like a raise, and changes no limit. Rounds followed only if a new leader happened to use a placed child at that time.

**Fix.** The origin starts rounds, and marks their queries with `HasSurplus`, which starts the rounds of the other sites. An earlier release ignores that field.

**Cost.** Rounds for each such parent after a settlement. The mark is volatile, so a change of the origin's leader before its first query loses it.

**Test.** `TestSurplusOfAParentFollowsItsPlacedChild` failed before.

**Review.** A second model only read this change. Only the origin sets the mark, and the end of its rounds clears it, so the sites cannot prolong each other's rounds.
