# Recovery on positive evidence

## Problem

[The restart rule](restart-rule.md) polled the voters that a disk named, and nothing else. Checks of `0bc6e99` showed that
this was both too weak and too strong.

| Sequence | Result |
| --- | --- |
| Move a shard off its three founders, wipe two, start all three | They polled each other, formed a second group, and sold 650 of 600 units |
| The second group replaces a member | Its higher member id emptied the three intact replicas |
| Restore a whole site from copies | 901 of 900 sold, and the audit balanced |
| Kill one node and restart another | Two intact disks stalled until an operator vouched |
| A node is down for 7 s, another crashes, the first returns | It had been demoted, so two intact nodes had no quorum, and vouching did nothing |
| A follower's disk hangs | It still responded to heartbeats, so it was never replaced |
| Two of four voters share a host, or a committed removal is known only to the removed node | No election, for good |

The common cause is that agreement among disks was taken for proof. [recovery-model.md](recovery-model.md) covers the models.

## Proof after a process restart

| Option | Verdict |
| --- | --- |
| A clean-shutdown mark on the disk | A backup of a stopped node has it too, and a crash has none |
| Trust one live leader | Needs a lease, so "no oversell" would depend on clocks |
| A watermark on tmpfs (chosen) | Two stores of 64 bytes per fsync and per commit, and no system call |

- **It compares WAL sequence numbers, not log positions.** A follower's last position can go down when a leader overwrites its
  suffix, so a kill between that fsync and the store would have looked like an old disk. A sequence number also covers terms,
  votes and run ids. The price is one extra record after a snapshot install, which otherwise writes none.
- **Each slot has two copies**, since SIGKILL can land inside a store.
- **The boot id is in the file's name**, so there is no header to check.
- **It is keyed by cluster and node, not by path.** Keying by path would let test scripts reuse a configuration on new
  directories, but a mistyped `--data-dir` on a one-site cluster would then create the shards again.
- **Run ids** void the watermark of a machine that the node has left. The first plan was a random id in the poll request. A delayed
  request could then overwrite a newer id, so ids are ordered. A learner that polls only a majority could be promoted by a leader that
  never heard of its run, so every envelope carries the whole table, and so does every membership.

## A group without proof

| Option | Verdict |
| --- | --- |
| Extend the ledger's incarnation pins with a position | A second group would still elect a leader, change its membership, and leave its term in routes. Old copies have the right incarnation |
| Witnesses that acknowledge every commit | An inter-site round trip in each sale |
| Witness nodes that hear reports in the background (chosen) | The group never elects anyone. The last second before a double reboot and restore is not covered |

Watermarks, poll answers and witnesses all yield one type, `evidence`, and one rule uses it: no log that lacks a committed
position is elected. A restored shard therefore needs no halt flag and no command to undo one.

Wrong first versions, found by a model-labelled review of the design before any code ran:

| First version | Counterexample |
| --- | --- |
| Evidence is compared like logs, by term first | One election makes a restored log of 10 entries "later" than a committed index of 500 |
| Drained nodes are no witnesses | Move a shard to three spares, wipe the founders, then undrain them and drain the spares: nobody is left to ask. Always requiring them would stall every reboot of a site whose old machines are switched off, so they are required only beside an empty voter |
| Witness responses last for the whole recovery | A replica pauses between two rounds while everyone is replaced |

Spin then found two more. A poll that tolerated one unresponsive witness, to spare a four-node site a vouch, let a former voter and
a paused one sell again after a single replacement. And a poll that omits former voters must teach its membership to those that it
asks, or they elect a former voter with the poller's forgotten vote.

Witnesses are not "the non-founders", since spares become former members too when founders return. They are eight nodes fixed by the
configuration, of which those outside the polled voters count. Spares come first, because replicas move there.

## Membership

| Option | Against it |
| --- | --- |
| Demote to two voters (before) | Two intact nodes can have no quorum. It also needed a rule that the change commits on both |
| Add, then remove | Four voters need three: a dead voter plus any other failure stalls the shard, as does the loss of a shared host |
| Joint swap (chosen) | One more entry, and a new entry type to migrate |

The joint membership also gives the witnesses a committed fact to save before the old voters stop mattering, so they never store
a pending change.

**The price falls on a site of three hosts.** With one node down for good, a reboot of another used to recover alone, thanks to the
demotion. It now needs a vouch. Process restarts, which are far more common, went the other way.

## What an independent search found

A model that had written none of the code tried new operator sequences: about 290 directed and 4,600 random ones in the simulator,
and eight on real processes. The random ones oversold nothing. The directed ones did.

| Sequence | Result | Change |
| --- | --- | --- |
| A paused node is replaced on another machine, and resumes while the others are down | 916 of 900 sold. Run ids were checked only at a start | Every message of an earlier run is dropped |
| A site is restored after its one remote witness was drained or wiped | Oversold in 10 of 10 runs with two sites | At least three remote witnesses, and one without a record counts only with all the others |
| A halted one-site cluster reboots | It sold again, since the evidence was only in watermarks | A halting replica saves it as a witness record |
| A vouch after a damaged WAL was truncated | 908 of 900 | Refused in that process, and named in the risk |
| Spares are added but never started | The joint membership never ended, and status showed three healthy voters | Remote witnesses can end it, and status shows it |
| An empty replica meets a watermark of another incarnation | Never ready | Only rows fix the incarnation |

A second search, of the fixed code, found three more.

| Sequence | Result | Change |
| --- | --- | --- |
| A site is restored after a nearer site was cut off from it | The stale witnesses responded first: 7 of 10 seeds oversold | A poll waits 1 s for all of them |
| The latest disks return after that | Halted for good, on a position that joined one history's term to the other's index | Positions are never combined, and a fork that has committed less is ignored |
| A site starts on the directories of an incarnation that was once created by mistake | It served, since evidence of another incarnation was ignored | Another incarnation makes the poll wait for a vouch |

It also proposed to omit a term's empty entry from the evidence, so that reverting an idle site would not halt it. That was not
done: the entry is what detects a restore when the only sale came within a second of the start.

A third search found two of those fixes incomplete. The wait was timed from the start of the process, so links that returned later
skipped it; it now starts with the quorum. And the longer of two incarnations prevailed, which was wrong in both directions; now any
that has served counts. It also found that drained nodes of other sites confirmed former members from their frozen records.

A fourth found three more. A site restored after every node of the only other site was replaced during its outage sold 908 of 900,
because all witnesses responded and none had a record. The first fix required a record, and was wrong (below). Added spares
displaced undrained remote witnesses, whose frozen records then confirmed a snapshot; founders now come first, and a node confirms only
while it is selected. And tombstones carried one incarnation's membership to another, so a membership now names its incarnation.

Requiring a record stalled intact sites: in 21 of 10,000 seeds, and after an upgrade with one extra restart. A fifth search also got
around it, through a restored local witness. The records had been on the drained nodes all along, and evidence is true whoever holds it.
So polls now ask those nodes too, and a node that is no longer a witness can contradict a disk, but not confirm one. That search also
found that replay relabelled a foreign membership.

That rule stalls a rebooted shard whose witnesses were drained while it was down, although no disk is lost. The simulator at first
expected such a shard to serve, and about 1 seed in 1,000 failed. Its oracle now permits the stall, which an undrain or a vouch ends. It cannot tell
witnesses from other drained nodes, so a directed test checks that those cause none. Passing a
drained witness's record to its successor would avoid it, and has not been tried.

A sixth found two more ways for the configuration to hide a running record holder during an outage: undraining stopped witnesses, and
adding five spares. Instead of a rule for each, a poll now asks every spare and eight founders of every site. Asking all nodes would
cost three million messages when 1,000 nodes start.

A seventh found that witnesses kept the position and the membership of an abandoned fork, because its term and its version were higher.
Their records then stopped advancing: a later restore sold 908 of 900, and one wiped disk lost a grant. A record now follows the higher
committed index, and takes that report's membership. A route also kept the fork's leader when the true group had the same term. No search
has followed these three fixes, and no search so far has come back empty.

Each search needed a longer sequence of mistakes than the one before, and none of about 12,000 random sequences oversold. Witness
records have no notion of freshness, and most findings of the later searches came from that.

The black-box check found that replay could save an older run table, which voided the proof at the second restart. The simulator
found a stall in a rule that was then deleted: the watermark's last position was a lower bound of the target, so a restored leader
waited for an uncommitted entry that no disk held. The leader's committed position, stored before any response, already covers
every acknowledged write.

## Vouching

A vouch replaces missing responses, never evidence. The node refuses one unless the responding voters could elect a leader, and the
command waits for that leader. There is no override for a proven loss: the lost grants are unknown, so any unit that the shard sold
could be sold twice.
