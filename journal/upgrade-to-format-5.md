# Checking the upgrade to disk format 5

Formats 4 and 5 only add trailing fields and new files, so earlier directories are converted as they are read.

A model loaded two sites of three nodes on each of `0bc6e99`, `8ae7aad` and `35de010`, with grants, holds, refusals, releases, confirms and cancels, and killed
every node under load. It started the new build eight times, killed it after 14 ms to 2.1 s, and in two of each build's three runs sometimes deleted the watermarks. One of those had
`replicas = 1`. It then repeated about 330,000 requests per run.

The first attempt stalled in two runs from `0bc6e99`, because no witness had a record yet. After that bug's fix, all nine runs passed, twice: every status and body was
equal, the audit was unchanged, and no node logged an error. `TestLoadedDirectoriesReplayEveryResponse` does the same in the simulator.

To look for false reports of damage, it also killed random nodes of a loaded site for two minutes: 142 times with three replicas, and 148 with one. None was logged.

The peer protocol goes from 4 to 7. Builds of main had versions 5 and 6 before later fixes changed several messages, and a mixed cluster must be refused at the
handshake instead of failing to decode. Users still stop the cluster once.
