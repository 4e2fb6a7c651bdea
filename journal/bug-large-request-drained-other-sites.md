# One large request drained the other sites for good

**Found by** a model that tested a shop's workflows, on real processes.

**Symptom.** After one decrease or hold of 24,000 in a pool of 60,000, four of five sites had no units. One that was cut off later refused its first buyer.

**Cause.** A broker asks every other site for its whole deficit, so it can get several times as much. A donor scheduled its restore only if the requester
reported a rate, which one request does not have.

**Fix.** A transfer for a waiting request also schedules the restore, or a placed pool's rounds. The request to every site is unchanged, since it bounds the wait by one round trip.

**Cost.** One restore per donor, 3 s after its last such transfer. A donor that is cut off then lost its restore at first. It now postpones it until another site has responded, which can cost a probe and half a second.
Asking whether a site is reachable did not work: an idle link counts as reachable until something is sent on it.

**Leader changes.** The timer was volatile, so a donor whose leader changed in those 3 s did not restore. Neither did the rounds of a placement call resume if every site restarted.
A broker's pool row now marks both, and a new leader schedules the marked pools. That costs two writes of the row per restore, and per call or first use of a placed pool in a term.
A leader of `121a5fa5` drops the marks, which are only hints.

**Test.** `TestSitesRegainUnitsAfterOneLargeRequest`, `TestDonorRegainsUnitsAfterACutFollowsALargeRequest`, `TestDonorRegainsUnitsAfterALeaderChangeFollowsALargeRequest` and `TestPlacementResumesAfterEverySiteRestarts`.
