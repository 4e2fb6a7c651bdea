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

## Why format 4 became 5

Builds of main wrote format 4 before witness records, runs and pool rows gained fields. They skip most of those, so on a newer directory they would take an
[outdated record](bug-outdated-witness-records.md) for a current one, drop the evidence against a fork, and forget a broker's need for an overdraft. They now refuse it.
The [canary](bug-restored-files.md) alone would not have needed that: no earlier build touches the file, and its absence marks nothing.

A model repeated a run of about 7,000 requests from `0bc6e99`, `8ae7aad`, `35de010`, `8c365d4` and `8cd837c`. Every repeated response was equal, the audits balanced, no node
logged an error, and each earlier build then refused the directory.

## Returning to the earlier build

A node writes no record until a peer responds, so that one which was upgraded alone can return. In four of those runs, every node first ran the new build
alone for 2 s, and the earlier build then served a second load on the same directories. `0bc6e99` refuses them, because each start creates a WAL segment with a later header.
