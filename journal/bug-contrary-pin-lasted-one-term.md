# "Another incarnation has served" lasted one term

**Found by** a model that read the code.

**Cause.** A registered shard that received a contrary pin stopped only in memory, so that a restart on the right directories would resume it. After a failover it sold again until the next such pin.

**Fix.** The shard saves the sender in its identity row. A later leader serves only once that shard has confirmed this incarnation.

**Cost.** After such a mistake, the shard needs a link to that shard to resume.

**Test.** `TestContraryPinOutlastsAFailover`.
