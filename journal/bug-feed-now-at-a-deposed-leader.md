# `cursor=now` started in the past

**Found by** a model that tested reads.

**Symptom.** A node that resumed from a pause returned a cursor from before 20 acknowledged grants. A consumer that had taken an export first counted them twice.

**Cause.** A page needs no proof of leadership, because its missing events follow later. The end of the feed was read in the same way, but nothing corrects that cursor.

**Fix.** The response waits for a commit, like every other current read.

**Cost.** One empty log entry per shard for each `now`.

**Test.** `TestDeposedLeaderNamesNoEndOfTheFeed`.
