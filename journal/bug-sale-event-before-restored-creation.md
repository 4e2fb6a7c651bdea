# A pool's `scheduled` or `closed` preceded its `created`

A model that reviewed the settlement found it with the promise check, in one of 12 runs of `site-lost-after-cut`.

**Symptom.** A creation with `opens_at` reached the surviving sites, but not the off-site copy. After the recovery, the feed had `scheduled`, and only at the settlement `created`.

**Cause.** The frozen origin learns the pool's sale from the survivors, and saved an event for each change.

**Fix.** It saves none until it has the creation. The import of that is followed by the event of the call in force, as before.

**Cost.** Until the settlement, neither the feed nor a backup has a close of such a pool.

**Test.** `TestFeedHasALostCreationBeforeThePoolsClose`.
