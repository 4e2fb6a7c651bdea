# "Retire a region" left idle shards without an off-site copy

**Found by** a model that followed the runbook, destroyed the other site, and recovered with an older backup. A remotely durable grant was lost, although every status had been healthy.

**Cause.** The status showed the leader's cached acknowledgement, and an idle leader probes its holder once a minute. Within that minute the holder and both
recorders had got empty disks.

**Fix.** The status uses the [holders' own reports](bug-removal-discards-off-site-copy.md). A survey also makes each leader probe its holder, so that the procedure does not wait for a minute per node.

A new leader has no recorded copy for two round trips, which would fail a status right after a bootstrap. The node therefore surveys up to four times, 300 ms apart, if that is the only finding.

**Cost.** A probe and a request for its record per shard and status, at most one per 600 ms. A status with only this finding takes 0.9 s longer.

**Test.** `TestSiteLossAfterEachHealthyStepKeepsRemotelyDurableWrite` destroys the site after each step, with an idle and a busy shard.
