# Timeouts of many shards ended a partial export

**Found by** a model that reviewed the proxy.

**Symptom.** Shards stopped responding after a partial export had begun. Through the proxy it ended after 10 s, without the grants of later, healthy shards.

**Cause.** A node reads shards in rounds of up to 4 s, and has nothing to write meanwhile. The proxy allowed 10 s of silence. Rounds doubled only while
every page failed, so failures among shards without grants could silence an export of 1,000 shards for 4 minutes, which also ends a command.

**Fix.** A round doubles after any round with a failure, until one has a grant. With 1,000 shards that allows six slow rounds, or 24 s. The proxy waits 30 s for an export's
next part, like the commands. Empty lines as heartbeats were rejected, because released Go clients fail on them.

**Cost.** The proxy notices a node that pauses during an export after 30 s instead of 10 s.

**Tests.** `TestPartialExportOutlastsSeveralRoundsOfTimeouts` and `TestPartialExportPassesTimeoutsAmongShardsWithoutGrants` fail without the fix.
