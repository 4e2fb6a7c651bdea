# A parent's raise ignored its placed children

**Found by** a model that reviewed [the placement of parents](bug-parent-ignores-placement-of-children.md), on real processes.

**Symptom.** A venue and its 20 placed sections were doubled. The site with 80% of the weights had 19,200 units of the sections, and 13,600 of the venue. Cut off, it refused the difference.

**Cause.** A raise is shared by the pool's own weights, or equally, and no adjustment started a round. An adjustment also travels only over a pool's links,
so a parent's broker without units of a small child kept that child's first limit.

**Fix.** A new limit of a parent or of a placed descendant starts the parent's rounds. The brokers of an adjusted, placed pool open a link without units to its ancestors' brokers in their sites.

**Rejected.** Sharing the raise by the children's weights at the origin would miss the children's raises, which can follow the parent's.

**Cost.** Up to ten rounds per ancestor after an adjustment. Up to two more links per site for an adjusted, placed child.

**Tests.** `TestRaiseOfAParentFollowsItsPlacedChild` and `TestParentFollowsTheRaisesOfItsPlacedChildren` failed before.

**Review.** A second model sold out 30 parents of 180 children on nine real nodes, with two raises of each pool. The sales caused as many messages between shards as before, a raise up to a third more, and 7 s after each step there were none.
