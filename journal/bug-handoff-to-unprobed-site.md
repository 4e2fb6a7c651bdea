# A rejection could send a release across a cut

**Found by** a model that reviewed the code. It was not tried on real processes.

**Cause.** A rejected handoff followed the rejecter's hint without a response from that target. If three sites are involved, the rejecter's evidence is about another link,
and the release would wait for the heal.

**Fix.** In that case the home shard needs its own recent response. Otherwise it probes the target, and routes the release again.

**Cost.** One more round trip on an idle route. A hint within two sites is still followed at once, because every resale across sites takes that path.

**Test.** `TestRejectionFromThirdSiteNeedsResponseOfNextTarget` failed before.
