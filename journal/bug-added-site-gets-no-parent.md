# An added site got none of an older parent

**Found by** a model that reviewed [the placement of parents](bug-parent-ignores-placement-of-children.md), on real processes.

**Symptom.** Twenty sections were placed at a site that had been added after their venue's creation. It got 9,600 of their units and none of the venue's, so it could sell nothing during a cut.

**Cause.** Only the receiving site requests units, and its broker runs no rounds for a pool of which it has no row. A placement call creates the row of the placed pool alone.

**Fix.** A round opens a link to a site that has a placed share and no units. The link's first announcement creates the row, and [its limit starts the rounds](bug-raise-of-parent-ignores-placed-children.md) there.

**Cost.** One more round before the units move.

**Test.** `TestAddedSiteGetsTheParentOfItsPlacedChild` failed before.

**Review.** A second model only read this change, and found no fault.
