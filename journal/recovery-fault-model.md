# Recovery under a fixed fault model

## Problem

[Seven searches](recovery-evidence.md#what-an-independent-search-found) had each found a longer sequence of mistakes, and each fix had added a
special case. A model-labelled review of `8ae7aad` then tried one mistake at a time.

| Sequence | Result | Cause |
| --- | --- | --- |
| A site moves to new machines, sells, and moves back | 90,020 of 90,000 sold | Proven voters asked no witness before they served |
| Every node starts on an unmounted directory | 916 of 900 | Empty disks created the shards |
| Two voters are wiped beside a lagging third | 916 of 900 | Empty disks confirmed the third |
| A site is restored after its witnesses were replaced | 9,012 of 9,000 | Witnesses without a record confirmed it |
| The latest directories return after a restore | Other shards halt | Idle shards had served on the copies |
| A restored site runs for 15 s during a cut | The latest disks halt, or the oversell is never reported | The higher index prevailed |
| A site loses power, and three spares stay off | Every shard stalls | Spares were required witnesses of every shard |

The goal is now [a fixed fault model](../docs/guarantees.md), and two principles replace the special cases.

## Absence confirms nothing

- **Shards are created by a command.** A flag of `serve` would stay in unit files, where it protects nothing. The command contacts one node,
  which sends one message to each other node, so it works through a load balancer. Receivers act on that message and keep no permission.
  Six secured nodes took 0.8 s. `dev` keeps a marker file until it has bootstrapped, so that an interrupted first start can be repeated.
- **A remote witness counts only with a record.** This was tried before and withdrawn, because it stalled intact sites in 21 of 10,000 seeds.
  The model now permits that stall, and the simulator's operator vouches for it. The enumeration of fault sequences found that the
  first version asked such a witness only once, and so kept waiting after its disk had returned.
- **The same rule for a cluster of one site was a wrong guess.** On four nodes, a power loss with one wiped disk stalled the shard that this
  node witnessed, and 2 of 24 random runs failed. Those are ordinary faults. There, witnesses without a record still count once all have responded.
- **Two empty voters need a vouch,** even if their watermarks survive. Counting watermarks would save that vouch only when all three do, since
  a follower's lags by a heartbeat.
- The registrars stay. They make a repeated bootstrap safe after all witnesses have been replaced.

This removed the rules for creation during a poll, for drained witnesses beside an empty voter, and for remote witnesses that have all responded.

## Local witnesses

| Option | Verdict |
| --- | --- |
| Required, spares first (before) | Three stopped spares stalled a site of any size |
| Gone, and only remote witnesses end a joint membership | Of three sites' four remote witnesses, a majority needs both other sites. One lost site would block every replacement for good |
| Asked for 1 s, and never required (chosen) | They still reveal a restore of a few nodes after sales during a cut. A replacement during a cut is protected only as well as those sales |

A cluster of one site still requires them, since nothing else stops restored former voters. Its initial nodes now come before its spares.

So after a power loss, such a cluster still stalls while most of a shard's other witnesses are down. Dropping that requirement was tried, and
gave a second leader in one term in both of these sequences. Each has one mistake, and no witness confirms the copies, so the fault model permits no loss.

| Nodes | Sequence | Test |
| --- | --- | --- |
| Six | Voters A, B and C are copied, and then replaced by D, E and F, which sell. A, B and C start on the copies while cut off from the others. Both groups sell the same rights. | `TestFormerVotersFormNoSecondGroup` |
| Four | C stops, and A and B are copied. D replaces B, and A and D sell. D stops. A and B reboot on the copies, and C starts. They agree on a log without those sales. | `TestOnlyWitnessOfAFourNodeSiteIsRequired` |

In both, the disks of A, B and C, and the responses that they get, are exactly those of a power loss after which the spares stay off. No rule can
serve in one case and wait in the other. A drained node is not required, so draining a dead node avoids the stall, and one vouch ends it.

## An index does not identify a history

A quorum that has been down waits up to 1 s for its witnesses, proven or not. In the simulator the reverted move went from about 520
acknowledged grants to none. The wait is skipped only if a *quorum* is running: one running voter may be a lagging one that never moved.
It costs an inter-site round trip, or the whole second while a node that it asks is down. An election timeout and a split vote
after that second exceeded the 2 s limit in 2 of 3,000 seeds, so the election now follows at once.

| What identifies a history | Verdict |
| --- | --- |
| The term at the evidence's index | Logs are compacted, and both histories continue a stopped site's copy in the same term |
| A random id per term | A new table in every snapshot, and it cannot say whether a fork has decided anything |
| The record log's length and checksum (chosen) | Snapshots already use it. Any prefix is checked with one read of 4 bytes |

- A witness cannot check a checksum, and a longer fork would overwrite the record that proves the loss. So a report is a compare-and-swap.
  The first report after a failover takes one more round trip.
- The first version compared evidence only on arrival. The commit index lags on disk, so after a reboot a fork of exactly the same length
  looked one entry behind, reached the position, and served. A new leader now compares again, and with each witness's record,
  since merging the points of two histories keeps only one.
- A wrong checksum is worse than none. After a failed disk operation, the dying process stored one in its watermark, and the next start halted
  an intact shard for good. 1,264 seeds passed before 2 others showed it. A replica now publishes only the checksum that it holds in memory.
- Transfers write no record. A fork that has only transferred rights is left to the ledger, which halts on a total that it never sent.
- If both histories have decided requests, both halt for good. Either would sell the other's units again.

## The remedy for a halt

A node's replicas share a disk, so a halted one now holds back the others. In a site of three nodes that covers every shard. In a larger one,
distant shards still serve on the copies. The remedy then halts them, until one of their nodes gets the replaced directory back. Spreading
the halt through the site would need every shard to wait for every other after each power loss.

**Returning one directory at a time was a wrong guess.** It passed the directed tests, and the halt's message briefly advised it. Random fault
sequences then lost grants with it: after sales during a cut, the first directory may lag and still reach every witness's record, so the two
old disks elect it. All the latest directories must return together.

The first version also held back a shard whose latest disks had just returned after a fork, because an idle neighbor had advanced on the
copies. A replica that supersedes a fork is now exempt.

## Tests that were wrong

`TestPacedNodeSharesOneFlushAmongItsReplicas` failed when the bootstrap shifted the random sequence. It failed on the unchanged code with 8 of 20
other seeds, because it counted the fsyncs of WAL rotations. Without checkpoints it passes with 20 of 20, at the same limits.

## A false halt

In 3 of 18 rolling restarts on real processes, a restarted node logged that its shard had lost committed state, and recovered within 150 ms. The shard
had committed an entry after a voter responded to the poll, and a witness then reported it. A missing entry now halts a shard only in a round that began
after the evidence arrived. A real halt takes one more round trip inside the site.

## A run that only a peer remembers

In one seed, a rebooted node polled with a new run id, and was killed before it had saved that. Its next process drew a lower id, and was vouched for. A peer then
reported the higher one, so the replica discarded its proof and needed a second vouch. Our first guess, an unsaved run beside a stored watermark, was wrong.

A replica without a watermark now stores one that holds only its run id. It matches no member, so it proves nothing, and the next process begins a later run. With
that switched on only at those restarts, the seed's original schedule passes. A power loss between the two processes can still cost the second vouch.
