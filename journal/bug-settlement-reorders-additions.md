# An imported confirm had events for pools that were added later

**Found by** a model that checked a record of requests through a site's destruction.

**Symptom.** A consumer that had read the lost events, and deduplicated by `change_id` and `pool`, counted a negative `held`. Grants, replays and allocated units were right, and so was a feed that is read from its start.

**Cause.** If every lost call had a response, `applyLostCalls` imported all of an id's additions before its other calls. The confirm therefore covered the added pools too, under its original `change_id`.

**Fix.** A model that tested the clients also found extensions before earlier releases, and a release that a restricted feed lacked. Lost calls of different kinds are now applied in the order that yields their responses. If the file lacks a release, there is no such order. The confirm then precedes the additions whose responses show a confirmed grant.

**Test.** `TestImportedConfirmHasNoEventsOfLaterAdditions`, `TestImportedEventsOfAnOrderEqualTheLostOnes`.
