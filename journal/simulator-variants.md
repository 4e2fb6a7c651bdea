# A simulator that can find faults in recovery

## Problem

10,000 seeds passed on a release in which ordinary operator actions sold 650 of 600 seats, and several events stopped a
shard for good. The simulator had three gaps:

- It never generated shared hosts, undrains, removals, vouches, hung disks, or the replacement of all founders.
- Its ground truth followed the highest applied index, so a second group with a shorter log was invisible.
- Its outage check asked the replicas why they waited, and accepted any leader, even one that committed nothing.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| How to widen the runs | Ten variants, selected by the seed, each a small change of one plan | One larger set of faults. Three drains, three wipes and three starts do not line up by chance |
| How to see a second group | One leadership per term, for all terms; a hash of the rows at each applied index, on every replica | Comparing incarnations misses restored copies, which have the right one |
| How to see an oversell | Bounds from requests and responses, updated with each | The history checker has tighter bounds, but runs only if a run reaches its end |
| When a shard must serve | Derived from the injected faults, and shown by a committed write | The replica's own `Problem` excuses every stall that it can name |

The quorum rule still reads three things from the product: the voter sets, the selection of witnesses, and whether a
witness has a record. A prototype also read each leader's lease bound and queues. That was left out, since it needs
accessors into the allocator.

## What it finds in the old recovery code

At commit `9d3a888`; the last three rows with the outage check of `cb91761`.

| Fault | Variant | Failing seeds |
| --- | --- | --- |
| Former founders form a second group | `migration` | 124 of seeds 1 to 200: 2, 5, 7, 10, ... |
| One host's loss takes two of four voters | `hosts` | 10 of 1 to 1,000: 62, 63, 135, ... |
| A drain never ends | `hosts` | 359 and 961 |
| A leader with a hung disk keeps its role | `raft` | 450, 626 and 832 |

No seed was traced to the permanent stall behind a *follower's* hung disk. There the old code demoted the healthy voter,
and the quorum rule took the two remaining voters as given. Each commit now checks for three voters on three hosts, and
`TestVoterWithHungDiskIsReplaced` fails on the old code.

## What it found in the new code

Each has a directed test that failed first.

| Fault | Seeds | Fix |
| --- | --- | --- |
| A vouch succeeded without effect. A waiting replica's poll round never ends, so it counted the answer of a voter that had died since | 46 and 123, of the first 500 | Only answers of the last second count |
| A leader that could not commit, because its disk or its followers' hung, kept its role. As a broker it answered probes, so no fallback broker took over. An idle shard never replaced such a voter | 141 and 413 | After 3 s without a completed write, a node steps down and drops its Raft messages |
| That fix left polls alone. The hung voter's log became the target of the others, and it could not campaign to supply it | 102477, of 4,000 | It drops all replica messages |
| A stall with every node up and one restored disk. The watermark made the restored leader wait for an entry that had never committed, while the rebooted voters waited for its log | 100146 | Only the watermark's committed position binds |
| While the leader's disk was behind, it lowered each acknowledgement to its durable index. A probing Raft took that for progress and resent the suffix. Beside an entry sent in fragments the resends doubled, to 63 GB in 50 simulated ms | 204894 | An acknowledgement that tells Raft nothing is dropped. The simulator reports more than 1 GiB a second |

Seed 493 of `big` also showed that a site counted as unreachable once its first eight broker candidates were down.
No seed found an oversell, a second group or a deleted voter in the new code. After these fixes, 10,000 new seeds passed.

## Checks that were wrong

All are new checks, and the judgements are model-labelled.

| Failure | Why the product was right | Change |
| --- | --- | --- |
| Different rows at one index (129) | A full disk had stopped the node in the middle of a batch | The rows of a failed turn are not hashed |
| No commit after a vouch (547, 776) | A disk hung, and no write had shown that yet | An accepted vouch implies a commit only if no replica's disk hangs |
| No commit after a vouch (773) | The longest log was on a restored disk, which a truthful operator cannot vouch for | A vouch is for all of a shard's running replicas or none, like the command |
| No commit after a vouch (121176) | The shard had never been founded | No commit is expected |
| No commit with a quorum (102107) | Only a stopped node knew that the joint membership had ended | The running replicas' membership counts too |
| No commit with a quorum (120834, 121556, 200043, 202133) | New spares had become witnesses, and had no record yet | Only current witnesses with a record count |

A hung disk is noticed 3 s after a write, so the outage check allows that time in addition to the 2 s.
`getWaitQuantile` returned 0 for no calls. It now panics, as it does for an unanswered call. No test had relied on either.

## Not generated

Former members that start with an old configuration file, the removal of a node that is still a voter, false vouches,
and the restore of only some of a site's disks. `state` has thousands of rows and not millions, since the checks read
every row at every apply.
