# After "Retire a region", off-site copies were on their shards' own machines

**Found by** a model that tested the runbook on real processes. It moved `fra` to the machines of `iad`, as the runbook permits, and then destroyed that region.

**Symptom.** The status was healthy, and remotely durable grants were on no disk outside those machines. They were lost, although a third site survived.

**Cause.** A leader took the first node of any other site that responded, and so preferred the site on its own machines.

**Fix.** A site whose undrained nodes share a peer host with the shard's site holds no copy, unless every other site does too. A leader ends its session with such a holder, and the status does not count that copy.

**Not chosen.** Falling back to such a site while the others are unreachable. A cut would then make writes remotely durable on the shard's own machines.

**Cost.** The shards of both sites send their whole logs to a third site once, and their remotely durable writes then need that site.

**Tests.** `TestCopyLeavesASiteThatSharesItsShardsMachines` and `TestSitesOnTheSameMachinesHoldCopiesIfThereIsNoOther`.

A second model reviewed the fix on real processes, beside nodes of `121a5fa5`. If the only separate site is listed and not yet started, remotely durable writes get `503` until its nodes run.

## Other machines of the same region

That case was listed as a known issue. A leader preferred the site that responded first, and so always the one in its own region.

**Fix.** A leader times its queries. One response within 5 ms shows that a site is in its region, and four slower ones that it is not. While its holder is that near, it keeps querying the other sites, and moves the copy to a distant one.
It measures again after each change of the configuration. The move is an ordinary new session, so the protocol and the formats are unchanged.

**Failed attempt.** Timing only the queries that select a holder. An idle shard's session outlasted the move of its holder's site, and nothing was queried.

| Not chosen | Why |
| --- | --- |
| A key `region` | `121a5fa5` rejects it, and it helps only where it is set |
| Refusing a near holder | A load can make a near site look distant, and a silent site has no distance. Three sites in one region would then lose remote durability with one of them |

**Cost.** With three or more sites, one or two more rounds of two queries per leadership and change of the configuration. Remotely durable writes then wait for a distant site, and once for its copy to catch up.

**Not covered.** While no distant site responds, and for up to a minute afterwards, the region holds its own copies, and the status is healthy. So it does if its sites are over 5 ms apart.

**Tests.** `TestCopyLeavesASiteInItsShardsRegion` and `TestReplacementOfAHolderAvoidsTheShardsRegion` fail without the fix. `TestKnownBugRegionThatIsCutOffHoldsItsOwnCopies` shows the rest.

**Review.** A second model found in the simulator that a response to a query from before a cut counted as a slow round trip. In sites of four or more nodes, a near site then counted as distant for the rest of the leadership:
the copy stayed in its region, or moved needlessly inside one. A response to a repeated query is now no sample, and restarts the rounds. Both `TestLateResponsesAfterACut…` tests fail without that.
One attempt on real processes did not show the bug. On those, 12 shards began 15 sessions in 32 s with round trips of 1 to 12 ms, and 16 without a delay on a busy disk. No grant was lost.

A third model looked for copies that keep moving, on real processes, and found none. A site that has once been near stays so for the leadership and configuration, so delays alone move a copy at most once per site.
Without a delay, 12 shards began 12 sessions in 2 minutes. With one node left in the distant site, the copies settled within 25 s.

## A distant site with full disks

**Found by** the third model. With all disks of the distant site nearly full, the leaders left a working holder in their region and tried that site's nodes in turn. Remotely durable writes waited or got `503` for about 20 s with three nodes, and 60 s with eight.

**Cause.** A node without a copy responded to a query without checking its space, and each failed attempt cost a timeout.

**Fix.** An inventory says whether the node's disk is within the reserve, and a leader selects no such node. A copy that stays in its region for that reason is a finding of the status.
The node uses its last periodic measurement: one per query would wait behind other disk work, and make a near site look distant. Not responding at all would hide the site's distance, and so that finding.

**Cost.** One byte per message. A node of `121a5fa5` reports no lack of space, so it is still tried.

**Test.** `TestCopyStaysInItsRegionOnlyWhileDistantDisksAreFull`, whose first half was an expected failure.

**Review.** On real processes, a fourth model filled and freed the disks of a holder site in turn. The copies moved to a freed spare, and returned, within seconds, also after a leader's restart.

**Still open.** An inventory compares the free space with the reserve, and not with the copy. With 20 MiB above the reserve and a copy of 100 MB, the leaders tried the distant nodes for 20 to 30 s, in which remotely durable writes took up to 2.4 s.
The copies then stayed in their region. Two of three shards had no finding in one run; by reading, a full node with a part of the copy responds to no query. No fix was attempted.
`TestKnownBugCopyLeavesItsRegionForDisksThatCannotHoldIt` shows the wait.
