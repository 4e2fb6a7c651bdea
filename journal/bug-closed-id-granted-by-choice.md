# A choice was granted under a closed id

**Found by** a model that tested orders on real processes.

**Symptom.** A release got `404 grant_not_found`, and the delayed `any_of` grant then got `201` if its first pool was deleted. It could never be released or confirmed.

**Cause.** The check of a closed id was skipped if the request's first pool was deleted, so that a plain grant got `404`. A choice skips a deleted pool.

**Fix.** The check is skipped only if all the request's pools are deleted. A cart's result thus no longer depends on the order of its items either.

**Cost.** None measured.

**Test.** `TestClosedIDIsCancelledUnlessAllItsPoolsAreDeleted` failed before.
