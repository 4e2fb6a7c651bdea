# A close succeeded without a shard that an edited file omitted

**Found by** a model that reviewed the growth protocol.

**Symptom.** One site's nodes started on a file that listed three shards of an added site with four. Closes and deletions succeeded while the fourth shard sold.

**Cause.** A broadcast ends when the shards of the sender's file have replied. The added site refused those nodes' connections, but a third site relayed their packets.

**Fix.** Each packet from or to an added site carries the layout hash that a connection compares, and the receiver drops one that differs. Reads are covered too.

**Rejected.** Comparing the file with the committed map hash. A registrar can have committed the hash of a divergent file, and would then finish no broadcast on the right one.

**Cost.** One appended field in a packet. An earlier build sends no hash, so both sites need this one.

**Test.** `TestConfigurationWithFewerShardsOfASiteFinishesNoDeletion`.
