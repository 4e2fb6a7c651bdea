# One large request drained the other sites for good

**Found by** a model that tested a shop's workflows, on real processes.

**Symptom.** After one decrease or hold of 24,000 in a pool of 60,000, four of five sites had no units. One that was cut off later refused its first buyer.

**Cause.** A broker asks every other site for its whole deficit, so it can get several times as much. A donor scheduled its restore only if the requester
reported a rate, which one request does not have.

**Fix.** A transfer for a waiting request also schedules the restore, or a placed pool's rounds. The request to every site is unchanged, since it bounds the wait by one round trip.

**Cost.** One restore per donor, 3 s after its last such transfer. The timer is volatile, so a donor whose leader changes in those 3 s does not restore; nor does one that is cut off then, unless the pool is placed.

**Test.** `TestSitesRegainUnitsAfterOneLargeRequest`.
