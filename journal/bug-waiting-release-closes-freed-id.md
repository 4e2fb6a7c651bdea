# A release that waits at its pool's deletion closes the freed id

**Found** by a model that reviewed the [confirms that wait behind a release](bug-confirm-behind-release.md), on seven real nodes. It is still open.

**Symptom.** Three nodes were killed, and partial releases got `503 rights_unreachable`. Their pools were deleted with `force` while the nodes restarted, and each id was then granted in another pool.
That grant got `409 cancelled` in 6 of 12 runs, for 1 to 13 of about 55 ids, with and without a confirm. `121a5fa5` did the same in one of two runs. No units are lost.

**Cause.** The release keeps waiting after its caller's `503`. If the deletion reaches the shard first, `failDecrements` refuses it with `pool_not_found`. That refusal is saved, as a repeat of the release showed,
and a saved refusal of a write closes its id. The caller has seen no refusal, so it expects the id to be unused.

**Fix.** None was attempted, for lack of time. Ending the release without a saved result, if its caller no longer waits, may be enough.

**Test.** `TestKnownBugWaitingReleaseClosesAFreedID`, an expected failure.

**Superseded.** [An id now belongs to one order](id-reservation.md), which ends these cases. The tests above are gone.
