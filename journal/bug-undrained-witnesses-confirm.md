# Witnesses that missed their drain confirmed restored voters

**Found by** a model that reproduced on real processes what [an earlier fix](bug-outdated-witness-records.md) had listed as not covered.

**How it showed.** Two witnesses were down from before their drain until after their undrain. Meanwhile the site sold out. It then started on snapshots beside those two, and sold 91 of 90 units.

**Cause.** A witness outdates its record only if it runs with the drain, and the configuration keeps no trace of an ended one.

**Fix.** Voters without proof [wait for every undrained witness](bug-restored-witnesses-outvote-an-intact-one.md). That alone still lost the grant if all three had missed a drain.
Their successors were at least three nodes that the poll asks, so it also waits while three or more of those are unresponsive. A drain count in the configuration would have needed a new key.

**Cost.** A power loss waits while three or more undrained nodes are down among the other sites' spares and first eight nodes for that shard.

**Test.** `TestWitnessesThatMissedTheirDrainConfirmNothing` fails under `unresponsive_substitutes_skipped`.
