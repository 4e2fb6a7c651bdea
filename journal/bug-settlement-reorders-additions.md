# An imported confirm has events for pools that were added later

**Found by** a model that checked a record of requests through a site's destruction. **Open.**

**Symptom.** A consumer that had read the lost events, and deduplicated by `change_id` and `pool`, counted a negative `held`. Grants, replays and allocated units were right, and so is a feed that is read from its start.

**Cause.** `applyLostCalls` imports all of an id's additions before its other calls. The confirm therefore covers the added pools too, under its original `change_id`.

**No fix was tried.** The next attempt should apply an acknowledged history in its order, and add first only where a response is missing.

**Test.** `TestKnownBugImportedConfirmHasEventsOfLaterAdditions` is expected to fail.
