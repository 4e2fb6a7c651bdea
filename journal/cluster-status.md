# One status for the whole cluster

## Problem

`cluster status` printed one node's route cache. Routes are probed only while they are in use, so an idle node reported exit code 0
and a dead leader while another site sold nothing. `node remove` saw only the configuration file. An operator who followed the runbook
after two of a site's three machines had died removed the two voters that recovery needed. The survivor's `/readyz` stayed `200`.

## Where the status comes from

Only the last option was built. The others were rejected by reasoning, not by measurement.

| Option | Verdict |
| --- | --- |
| Probe every route, then print the cache | It finds stopped shards, but not why they stopped, nor a dead follower or a version. |
| The command reads `GET /v1/cluster` from every node | Each document lists all nodes and shards, so the bytes are quadratic. It fails behind a load balancer. |
| A node reads the dashboard's reports | 1,000 TLS handshakes on a node that is selling. Client ports need not be open between sites, so a firewall would look like an outage. |
| A node asks all others over the peer network | One small message each way per node, through the gateways, and around a failed link. |

A cut-off site and a dead one look the same from outside. The status therefore calls their shards `unreachable`, and keeps `stopped`
for a site that responds.

The survey asks *all* nodes again every 500 ms, and not only the missing ones. A leader that has just lost its followers steps down
within 1 s, so its first report would be false by the end of a 2.5 s wait.

Measured on `escrowd dev --sites 5 --nodes-per-site 20`, with 80 ms between sites, on a shared 32-core machine:

| Cluster | Time of the command | CPU of the asked node |
| --- | --- | --- |
| Healthy, three runs | 0.12 s each | 0.01 to 0.02 s |
| Two adjacent nodes killed, one run | 2.5 s | 0.08 s |
| A whole site killed, one run | 2.5 s | 0.10 s |

The asked node's descriptor count did not rise. The JSON is 52 KB. With 1,000 nodes only the count is tested: 999 queries a round.
That run also showed a dead node's link as `0.0 ms, relayed`, because the transport was still trying a relay. The table now omits it.

## A disk's age

No log entry or witness record holds a wall-clock time. Adding one would change the disk format and the replication layer's inputs for
a display. A disk's age is instead the newest modification time in its directory, read before the node writes to it, and a witness keeps
the time of its last record in memory. Both err in one direction: they can hide that a disk is old, and the runbook says so.

## Removal

A first design checked only that no shard of the node's site has it as a voter. That is too weak, because a stopped shard of *another*
site may need it as a witness. So every shard must serve. There is no `--force`: a drained node that is off causes no finding, so waiting
costs nothing. After a lost site, no node can be removed by the command. The promise check still removes voters, by editing the file.

The way back from two dead machines already existed as a hand edit: new addresses under the old names. `node replace` does that edit.
It keeps the `host` label, from which the initial placement is computed. Label and address then differ, so a later `node add` on the new
machine would have counted as another failure domain. Both commands now look the label up by address.

## Readiness

A replica without a leader fails `/readyz` after 1 s. Without that delay, each failover would make both survivors of a three-node site
unready at once. A spare has no replica to ask, so it probes one shard of its site. Otherwise one spare would keep every proxy of a dead
site ready.

The cost: in a site of four nodes with two dead, both survivors are unready although two shards still serve, and a load balancer drops the
site. `/readyz` also paces rolling restarts, where `200` would be harmful in that state, so the stricter meaning was kept.

## Testing the procedures

The tests extract the shell blocks from the two pages, and a complete run fails if a block was left out. That forced every procedure
to be commands instead of prose such as "copy it to every host". Each host is a directory and a loopback address, so a file that a
procedure forgets to copy is really missing. `ssh`, `rsync`, `systemctl`, `install` and `useradd` are test doubles, and the nodes start from
the shipped unit's `ExecStart`. File ownership, the unit's sandbox, Docker and orchestrators are therefore not tested.

The 18 clusters take 72 to 74 s, nine at a time, and 85 s on four shared cores. With the leaderless rule, the spare's probe, the removal check and the change log
disabled, the four corresponding tests failed.
