# A parent ignored the placement of its children

**Found by** a model that tested a shop's workflows, on real processes.

**Symptom.** An import gave a site 90% of each section. During a cut it sold only a fifth of their venue, which had no placement. Nothing said that it needed one.

**Cause.** A placement belongs to one pool, and a grant needs rights of every ancestor.

**First attempt.** The import only warned, which fixed nothing.

**Second attempt.** The import gave an ancestor the sum of its children's shares, and took weights for derived ones while they equalled that sum. That left out the API and `pool place`.
Models also found that a parent kept outdated weights after an interrupted import, and after a later child without weights. The import no longer places ancestors.

**Fix.** A placement call already reaches every shard, so a parent's brokers know the weights and limits of its descendants. Each round of a pool without weights first divides
the units that only those descendants can sell: see [the rule](../spec/placement.md#parents). A descendant's call, or a new child, starts such rounds. Nothing new is stored.

**Failed attempt.** Taking the reserve of automatic placement from those units too left a site with only 93% of a parent whose child it held whole. The origin now says whether any child needs the reserve.
Letting a donor's restore run beside the rounds was dropped too: it disregards the weights.

**Cost.** Up to ten rounds per ancestor after a call, and after a leader's first use of a placed child. Each round reads the placed descendants, through a fifth index in memory.
If the placed children's limits cover the whole parent, a sibling without weights starts with a tenth of the parent's units.

**Still open.** A shard does not know which child has sold. It attributes all sales to the placed ones, since the opposite error would take units from a sibling that follows demand today.
A sibling's sales therefore lower the placed share, and a placed child that has sold out keeps its part of it (`TestKnownBugSoldOutChildKeepsAShareOfItsParent`). The exact rule needs every child's free units at the parent's brokers, durably.
A last ancestor's origin also knows only its own children.

**Tests.** `TestCutOffSiteSellsItsPlacedChild`, `TestAncestorsFollowThePlacementOfTheirDescendants`, `TestParentServesAPlacedChildAndOneThatFollowsDemand` and two more failed before.
`TestCutOffSiteSellsAChildThatFollowsItsPlacedSibling` checks the reserve, and `TestImportPlacesTheParentOfPlacedPools` uses real nodes. `TestKnownBugSalesOfASiblingLowerTheShareOfAPlacedChild` shows the open part.

## Review

A second model ran this on real processes, and found that [rounds could be postponed](bug-children-postpone-rounds-of-parent.md), and these regressions.

**Competing children.** A venue of 6,000 had a placed child of 6,000 or 5,900 without buyers, and a sibling with steady demand in another site. Cut off, that site sold 164 or 108 units, where the previous release sold 4,648 or 1,836.
Now demand alone decides once the sales exceed both the placed shares and the rest. The placed child then has no more of the parent than in that release.
A gradual change failed: the rounds became rare before the units had moved. `TestOversubscribedParentFollowsTheDemandForAnAutomaticChild` failed before, and `TestSoldOutSiblingLeavesTheParentToAPlacedChild` checks that refused requests do not count.

**A large request.** One small placed child disabled the parent's restore, since its rounds took the drained distribution as their prior. A donor regained 200 of the parent and 983 of the child.
Those rounds now assume equal shares of the rest, which also ends a creation's weights for it. `TestSitesRegainTheRestOfAParentAfterALargeRequest` failed before.

**Many children.** Each new child made the origin list every placed sibling. Beside 8,000 of them, an import of 8,000 more failed with timeouts. The check now stops at the first, and that import takes 5.8 s,
against 4.6 s in the previous release. `TestRegistrationOfAChildDoesNotReadEveryPlacedSibling` failed before.

**A deletion.** The parent stayed in the site of a deleted child, so a cut-off site sold 200 of a sibling's 2,000 units. A deletion now counts as a return to automatic placement,
at each leader that has used the child. `TestParentReturnsToEqualSharesAfterTheDeletionOfItsPlacedChild` failed before.

It also rolled a loaded cluster with placed children from the previous release, back and forward again, with kills and compactions. The audits balanced, and the replays were identical.

## Second review

A third model compared those repairs with the code before this fix, on nine real processes: about 35 sales of 12,000 units in 20 or 200 sections, with 80% of the buyers in the site that was then cut off. Most ran once.
With no, some or all sections placed, in two or three levels, that site sold within 6% as much, or more: 4,800 units instead of 4,000 in a cut before the first sale. Every audit balanced.
After that site's recovery and settlement, four parents had their children's shares again. Where half the sections had first sold out in another site, the results varied too much to compare: 804 to 1,134 units, against 896 to 2,002.

It found three further bugs, which have their own entries: [a raise](bug-raise-of-parent-ignores-placed-children.md), [a creation's weights](bug-placed-child-ends-creation-weights.md) and [an added site](bug-added-site-gets-no-parent.md).

Another model imported 6,000 children beside 6,000 placed ones after a restart, on real processes. That took 5.6 s.
