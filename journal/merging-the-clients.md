# Merging two lines of the client and the proxy

The line of fixes (`ac715e8`) and the line of features (`57ca07e`) had changed the same rules. These choices come from reading and from both lines' tests. None was benchmarked by itself.

| Rule | Fixes | Features | Kept |
| --- | --- | --- | --- |
| A call joins a link's backlog if its timeout is this multiple of the delay | 4 | 8 | 4, with the exemption of an outage's backlog, on the features' lock-free queue |
| Batches behind a balancer without WebSocket | A slice for each home site | One queue | A `callQueue` for each home site, in a map, since sites can be added |
| The site that gets the proxy's larger limit | That of the latest id, refreshed after a refusal | That of the first endpoint | The first endpoint's. It needs no refresh, and two sites cannot hold the larger limit during a failover |
| The node behind the balancer that gave the first layout | Remembered | Unknown until a stream opens | Remembered. Otherwise new ids can name the second site if its stream opens first |

Git showed no conflict for one failure: nodes now refuse empty query parameters, and both `ReadEvents` and `ListPools` sent `cursor=`. `TestFirstPagesAreReadWithoutACursor` covers both.
