# Remotely durable writes failed although an added site was up

**Found by** a model that reviewed the [wait for a remote witness](bug-restored-site-ignores-off-site-copy.md), in the simulator.

**Symptom.** In a cluster of two sites to which a third was added, such writes got `503 copy_unreachable` while the second site was down. The added site held the copy.

**Cause.** The response needs a witness in another site. A shard had witnesses in added sites only if it had begun in a cluster of one site, and then only in the first of them.

**Fix.** Every site that is added after a shard gets its reports: three nodes as the second site, two as the third, and one as any later. They count for no quorum, but must respond to a poll without proof, since
they may hold the only record of a write. That is the rule which [rollback.pml](../spec/rollback.pml) checks for added sites.

**Not chosen.** Responding without a witness if the holder's site has none. Restored disks would then resell the write until the holder responds.

**Cost.** One to three more reports a second for each shard and added site. After two reboots a shard waits for an added site as for an original one, also if that is listed and has not started.

**Test.** `TestLastAddedSiteAloneMakesAWriteRemotelyDurable`.

A second model reviewed the fix on real processes. Reboots of one node at a time need no added site; a reboot of all voters waits until it starts.
