# A pool's `scheduled` or `closed` preceded its `created`

A model that reviewed the settlement found it with the promise check, in one of 12 runs of `site-lost-after-cut`.

**Symptom.** A creation with `opens_at` reached the surviving sites, but not the off-site copy. After the recovery, the feed had `scheduled`, and only at the settlement `created`.

**Cause.** The frozen origin learns the pool's sale from the survivors, and saved an event for each change.

**Fix.** It saves none until it has the creation. The import of that is followed by the event of the call in force, as before.

**Cost.** Until the settlement, neither the feed nor a backup has a close of such a pool.

**Test.** `TestFeedHasALostCreationBeforeThePoolsClose`.

**Review.** A second model killed a site of real processes during creations, and closed the pools before the settlement. Without the fix, 68 lost creations had `scheduled` and `closed` before `created`. With it, none of 31 had.
After a further loss of every site before the settlement, 37 such pools were closed, and had both events in order.
