# One dead name server made healthy nodes look dead

**Found by** a model that ran a cluster with DNS names and two mock name servers. While the first dropped queries, as when it is in a lost site, `pool get`, `cluster backup` and `cluster recover` all exited with 4.

**Cause.** The resolver gives a server 5 s before it asks the next. The commands give a connection 3 s, lookup included, and Go cancels a lookup that has no waiter. So each attempt began at the dead server again.
By reading, peer connections have the same 3 s, and got through only while overlapping attempts kept one lookup alive. A client compares two names within 1 s, and each of its other connections took 5 s.

| Option | Defect |
| --- | --- |
| Longer timeouts | Each reconnection takes 5 s for each dead server, against a promise of 2 s after a heal. A wrong URL fails late |
| Cache addresses, and refresh them in the background | A command's first lookup is as slow, and a moved name is stale |
| A short timeout for each server | A slow server never responds in time |
| **After 200 ms, ask every server at once** | Chosen. A slow lookup sends up to four times the queries |

**Fix.** `base/resolver` races the default resolver against three that each skip all servers but one. The first lookup with addresses opens the only connection. Only the default resolver's failure counts,
since a second, public server may not know a private name. Nodes, commands, the Go client, the proxy, the dashboard and the load generator all dial through it. The three commands now succeed.

**Tests.** `TestDialWaitsForNoDeadNameServer`, and the others of that package.
