# Idle shards served on directories that were known to be old

**Found by** a model that ran 5,000 random fault sequences of depth 10 on layout `3,3,3`. One failed, and reduced to `isolate-2,back-up-and-idle,RESTORE-SITE,power-off-site`.

**How it showed.** Two idle shards elected leaders on the restored directories. When the latest ones returned for the third shard, those two halted for lack of that election, and refused a vouch.

**Cause.** The watermarks had shown the third shard's disks to be old, but it could not halt while its isolated voter might hold the entry. Its neighbors waited only 1 s for that halt, so a timeout decided.

**Fix.** A replica that is marked as old, and whose evidence no responding voter reaches, holds its node's other polls back as a halted one does. That only prolongs a wait.

**Cost.** Those shards wait for the silent voter, the latest directories or a vouch, unless their other two voters already run. Their status calls the first shard halted before it is.
Of the 5,000 sequences, 94 instead of 90 end their remedy with a vouch.

**Test.** `TestIdleShardsWaitBesideAPendingHalt` runs that sequence, which fails without the fix.

## The wait stalled a shard that had resumed

A model that reviewed the change restarted a node whose old disk had caught up with one shard, while the other voters of a second were down. The first shard stalled beside its running voter, and the status advised replacing the directory.
A halt that is only pending now holds a replica back only while no other voter of its shard has recovered, and the status names the voters to start. `TestPendingHaltDelaysNoShardThatHasAnActiveVoter` fails without that.
