# `escrowd events` failed on a healthy feed with many refusals

**Found by** a model that reviewed the [fix for a stopped shard](bug-events-command-never-ends.md), which had caused it.

**Symptom.** After 120,000 refusals, a read from another site with `--timeout 5s` exited with 4 before the last event. The previous release printed the whole feed.

**Cause.** Only a complete or a full page counted as progress. A page that ends after 2 s of skipping refusals is neither.

**Fix.** At the timeout, if the last page has advanced the cursor, the command reads the end of the feed. That needs every shard of the site, and counts as progress if it is complete.

**Cost.** Beside a stopped shard the command can end 3 s later. While the origin of a raise from before format 6 is unreachable and other shards sell, it can wait beyond its timeout.

**Test.** `TestEventsCommandSkipsRefusalsForLongerThanItsTimeout`.
