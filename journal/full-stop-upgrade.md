# One full stop into cluster version 10

**Problem.** The escrow core, the settlement and the peer messages are being replaced. A rolling upgrade would need both cores in one cluster, with a proof that a lease of one bounds a refusal of the other.
Gates had also been costly for much smaller changes: version 9 had eleven, and mixed releases accounted for 8 bug entries and 5 rows of known issues.

| Option | Why not, or why |
| --- | --- |
| Keep rolling upgrades, with both protocols | The old core could never be deleted before the next release, and their combination has no model |
| Raise only `Min`, and refuse a directory below it | A cluster that never finalized version 9 could not start. A refusal of any stored state has the same flaw: a node sees only its own shards, so others have already converted, and neither release can run |
| Save the version at the first packet from a new peer | A node that was upgraded alone could return. But every write at start-up would need a gate, and a forgotten one would let an old build misread it |
| **Save the lowest supported version before any other write** | One rule, with no gate. The cost: a node that was started on the new release by mistake cannot return, except on an empty directory. Upgrading the others loses nothing |

**What stays for later releases:** the range in the handshake, the version in each packet and backup, `finalize-upgrade`, and the rolling upgrade to a synthetic next release, in which an ungated row must fail.

**What went with it.** A node had version 0 until it learned one, and a new cluster selected the highest that all builds supported of which it had heard, through a further field in each packet.
That selection had [a bug that could not be closed](bug-first-bootstrap-with-mixed-releases.md#still-open). Now every node has a version from its first start, and a new cluster has the lowest.
A later release with two versions therefore needs `finalize-upgrade` after a bootstrap, or should make `cluster bootstrap` call it.
`settle --assume-sold` no longer finalizes, and the promise check lost its exemptions for mixed builds.

One consequence nearly went unnoticed: a restore raises the nodes to its backup's version, and a node had rejected any version outside its range. It would have refused every backup of version 9. A lower version is now no error.

## Fixtures

The stored clusters had no open handoff, and no settlement. The new core must convert both, and no build can write them once the old code is gone.
Four clusters of three sites now come from the simulator of `443e1dfa`, 1.7 MB together. `testdata/443e1dfa-writer.patch` changes only the simulator.

| Attempt to stop a cluster with handoffs in flight | Result |
| --- | --- |
| Drop the handoff messages between sites, selected by the pool's name. Drawn round trips | 18 detached ones, and no open one: the releases for the other site did not move |
| The same with 120 ms, and slightly fewer buyers | None. A release moves only if enough requests are expected in the time that remains |
| The same with 30 ms | 18 open and 18 detached |
| Release units that a site had got by handoff, to get count-only ones | None stayed open |
| Also drop count-only messages inside a site | 18 open, 10 open and count-only, and 26 detached. Each kind has releases, expiries or carts' items that were applied, and others that were not |

The expected responses and totals are not computed by the test: the release itself restarted on the same disks, finished the pending calls, and recorded them.
The fixtures have every kind of record but the marker of a limit that was imported from format 5, and every kind of row but that of a purge whose events are still retained.

`make test-upgrade` built five releases from git history. It now builds the last, and the fixtures cover the others.
