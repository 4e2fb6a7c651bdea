# A second bootstrap on unmounted directories created a second cluster

**Found by** reading; the documentation warned of it.

**Cause.** If every node has rebooted on an empty directory, no node has any evidence. The operator's machine could have kept some.

**Fix.** `cluster bootstrap` writes the cluster's id to the file `bootstrapped` beside the configuration. With that record it creates nothing, and only waits for the shards.
A flag in `cluster.toml` was rejected: nodes would obey it only after the next copy of the files.

**Not covered:** a command that runs elsewhere, and a direct call of the API. Nothing there differs from a new cluster. A model that reviewed the change oversold in that way,
and after an upgrade, which leaves no record. The command now says when it records nothing, and the upgrade steps run it once.

The first version compared the record byte for byte, so a line end that an editor or a deployment tool added made it bootstrap again. It also wrote the record
without a sync, and dropped the warning under `--json`. A model that reread the change found all three.
Another then oversold with a cluster id that ends in a space, and with an empty record. Both sides are now trimmed, and an empty record counts as this cluster's.

A record that was filled with NULs, or otherwise damaged, still looked like another cluster's, as a further review found. The record now has a checksum in `bootstrapped.checksum`, and only an intact one of another cluster permits a bootstrap.
With the checksum inside the record, as at first, a reviewer oversold with the command of `8cd837c`, which saw another cluster's id there.
A dangling symbolic link is an error. The cost: before a new cluster is created beside an earlier version's record, that must be deleted.

**Test.** `TestBootstrapCreatesTheShardsOnce`, which fails on a record of NULs without the checksum, and `TestOnlyAnIntactRecordOfAnotherClusterPermitsABootstrap`. `TestAssumptionSecondBootstrapOnEmptyDirectories` is expected to fail.

## Added shards

With its record the command created nothing, so shards and sites that were added later never started. A model found that by reading.

**Fix.** With a record, the command asks for creations only if the layout has added shards, and only for 3 s after a status in which every initial shard serves. A serving shard cannot be
created again, and no cluster reboots onto unmounted directories within 3 s. The wait costs nothing, because an added shard serves only once every older one has registered it.

**Rejected.** A flag in the bootstrap message for "added shards only" would still create those on unmounted directories. Preventing that needs the map version in the record, which is a second thing to lose.

**Test.** `TestRecordedBootstrapCreatesOnlyAddedShards` fails if the command creates nothing, and also if it does not wait.
