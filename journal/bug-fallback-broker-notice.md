# A site's last running shard was found too late

**Found by** `TestLastRunningShardOfASiteTransfersItsRights`, when a change to the WAL shifted its random sequence.

**Symptom.** `rights_unreachable`, although a running shard of a site with eleven dead nodes held the units.

**Cause.** A node kept one advertised shard per site as a fallback broker, and replaced it only if a notice arrived while it was suspected.
The only running node's notice came just before that, and its next was a whole rotation of queries away.

**Fix.** The node keeps the last advertised shard too, and switches when it comes to suspect the current one. With that test run on 330 seeds,
failures fell from 8 to 0.

The same shift failed `TestPreferredNodesLeadSoonAfterStart`. A voter that had not yet created the shard dropped the first pre-vote, which then waited for
its timer. Each bootstrap request now repeats it. Of 200 seeds, 4 missed the test's 50 ms before, and none after.
