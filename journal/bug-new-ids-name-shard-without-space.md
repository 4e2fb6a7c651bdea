# New ids named a shard without disk space

**Found by** a model that tested the core on small volumes.

**How it showed.** Two of six shards refused every new id. Their leaders kept naming them in `POST /v1/ids`, and the proxy did so every few seconds. Such an id fails for as long as the shortage lasts.

**Cause.** Only the leader's admission and the cluster status knew the space level.

**Fix.** A leader that refuses new holds tells its site's nodes once per second, and they rank its shard just above a failed one. `GET /v1/cluster` reports it as `low_space`, which the Go client,
and so the proxy, reads with the layout. Learning from `503` responses instead would cost an id for each test of the shard.

**Cost.** One packet per second from such a leader to each node of its site. The client learns up to 10 s late. The flag is an appended field, which an earlier node ignores.

**Test.** `TestNewIDsAvoidShardsWithoutDiskSpace`, `TestNewIDsAvoidAShardWithoutDiskSpace`.

A second model reviewed this, and repeated the original case on real processes: none of 2,176 new ids was refused.
