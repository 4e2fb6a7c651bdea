# Other sites' new pools used the disk reserve

**Found by** a model that tested the core on small volumes. It was a known issue.

**How it showed.** A site refused new pools for lack of space, but stored a row for each that another site created. In the simulator, 1,500 creations stopped its confirms.

**Cause.** Only the origin's own space could refuse a creation.

**Fix.** A leader with little space already tells its site so every second. It now also tells the shards of other sites that have sent it a transfer. An origin responds with `503 overloaded` to a new pool if one of its brokers
has done so within 3 s, and a broker does not spread a new pool to such a shard. An earlier release ignores the notice.

On real processes, with two sites of three nodes and 11 MiB free in one, 3,633 creations left 2 MiB and a confirm got `503`. With the fix, 35 of 12,800 succeeded, and so did the confirm. Each is one run.

**Rejected.** A full shard could drop the transfers of unknown pools. The creation would then succeed, but units would stay in transit, and no site could prove the pool sold out without that broker.

**Cost.** While one site refuses new holds for lack of space, no site creates the pools whose broker is affected, even with a weight of 0 there. Existing pools sell as before.

**Still open.** A creation must succeed during a cut, and no notice crosses one, so those pools arrive after the heal at any space level. So do the creations of the second before a first notice.
Other programs' files can take the reserve too. Preallocating it would not help: a node must free such a file before it can use the space, which the other program then takes.

**Tests.** `TestPoolsOfAnotherSiteDoNotUseTheDiskReserve` and `TestFirstCreditIsNotSpreadToMembersWithLowDiskSpace` fail without the fix. `TestKnownBugPoolsCreatedDuringACutUseTheDiskReserve` is expected to fail.

**Review.** A second model ran two sites of real processes. Creations from the other site succeeded 3.2 s after the full site was cut off, paused or killed, and 4 s after its disks had grown. Replays and holds were unaffected, and a refused import completed when repeated.
With `121a5fa5` on some nodes, and after a rollback, no node failed; an origin on that release does not refuse. A refused child stays registered at its parent, like any interrupted creation. By reading, a settlement's creations bypass the check.
