# The first site of a grown cluster resumed on snapshots during a cut

**Found by** a model that reviewed growth. Its test had been deleted because its setup timed out: it turned off the state checks, on which `finishGrowth` relies.

**How it showed.** A cluster began with one site and gained another, which recorded a sale. The first site rebooted on snapshots while cut off, resumed after 1 s, and sold 91 of 90 units.

**Cause.** The three nodes of added sites that get the first shards' reports counted for no quorum, so that growth would change none.

**Fix.** Voters without proof [wait for their responses](bug-restored-witnesses-outvote-an-intact-one.md) too. Requiring records of them, as first proposed, would make a power loss before the first report need a vouch.
The poll also asks the nodes that a drain would put in their place.

**Cost.** The first site waits for the heal after a power loss during a cut, as in any cluster of two sites. It also waits for a site that is in the configuration and has not started.

**Tests.** `TestRestoredFirstSiteWaitsForTheAddedSiteDuringACut` is the deleted test, and fails under `unresponsive_witness_skipped`. `TestFirstSiteResumesBesideAnAddedSiteWithoutRecords` checks that no record is needed.
The simulator's variant `restore` now also reboots the first site of a grown cluster.
