# A fallback broker's resales could not be released during a later cut

**Found by** a model that tested the core, on real processes.

**Symptom.** A site resold another site's releases while its broker had no quorum. During a cut 15 s after full recovery, 40 of 50 releases got `503`, and 90 holds
were still held 12 s after `expires_at`.

**Cause.** A release could be handed to any remote subscriber, a fallback broker included. That left the site with more grants than count, but only a primary broker
asks for an [overdraft](bug-release-waits-for-heal.md). The primary learned of the need at the first release that it could not cover, which is too late during a cut.

**Fix.** `GetReleaseRouter` offers only primary brokers as targets. The other handoffs between sites already go to a primary broker first. The choice of a target is a hint, so no proof changes.

**Cost.** While a site's broker has no quorum, other sites' releases are not matched with its requests. They free their units, with an invalidation if needed, and the units
follow by transfer. The added latency was not measured. A pool with such resales from an earlier build still asks for its overdraft only at the next handoff or shortfall.

**Test.** `TestUnitsResoldByFallbackBrokerAreReleasedDuringLaterCut` failed on 8 of 8 seeds before. On real processes all 50 releases now get `200` and no hold is left, in 2 of 2 runs.
