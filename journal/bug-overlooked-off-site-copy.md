# A new leader overlooked the off-site copy, which then stayed for ever

**Found by** a model that stressed the cluster. After a copy had moved to a third node, the leader restarted and sent the whole log again. The overlooked copy was never compacted or removed, so it kept a deleted pool's records.

**Cause.** Only a leader's memory knew its holder. A new one queried two nodes per site, and a holder never reported a copy by itself.

**Fix.** A leader whose first holder lacks over 1 MiB queries every node of the other sites, and switches to a longer copy. A holder that no leader has contacted for 62 s, which exceeds the idle probe's interval,
notifies eight nodes of the shard's site, and the next eight each time. The leader then queries it, and removes its copy as that of any former holder.

**Not chosen.** A query to every node in every term: 800,000 messages at the start of 1,000 nodes in five sites.

**Cost.** Eight messages a minute per copy that is cut off, diverged or retired. An earlier build ignores the notice, which is an inventory without a session.

**Test.** `TestNewLeaderFindsAHolderThatIsNoCandidate`, with a short and a long log.
