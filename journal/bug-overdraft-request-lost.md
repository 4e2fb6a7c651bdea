# A failover dropped a broker's overdraft request

**Found by** a model that tested the core, on real processes.

**Symptom.** Long after a site's first resale, its release of a resold unit got `503` during a cut.

**Cause.** The need for an [overdraft](bug-release-waits-for-heal.md) was only in the leader's memory. After a failover before the grant, nobody asked again until the next handoff.

**Fix.** It is saved in the pool's row, in the batch of the handoff, and a new leader resumes such pools without a request.

**Cost.** One more field in the row. Earlier rows lack it, and still open.

**Test.** `TestOverdraftRequestSurvivesFailover` failed before. On real processes the release got `503` after 4 s, and now `200` in 0.01 s.
