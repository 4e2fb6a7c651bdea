# An open's only event can lack its id

**Found by** a model that tested the feed during cuts, also on `121a5fa5`. During a cut of 20 s, a close went to the origin's site, and then an open and the close's repeat to the other site.
After the heal the open was in force, as documented. Its one `opened` event had the right `change_id`, but no `id`.

**Cause.** A pool's sale keeps only a hash of each superseded call's id, which bounds the size of its messages. The repeat superseded the open, and the merge with the close's earlier stamp put the open back in force.

**Still open; no fix was built.** Keeping the ids until every shard has the calls would let a long cut grow those messages several times over. Keeping the last few would only narrow the case.
The feed's page had said that only a second event lacks the id, which was never true.

**Test.** `TestKnownBugCallThatARepeatHadSupersededLosesItsID`.
