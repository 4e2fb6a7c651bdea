# Journal

Each entry records one decision or bug: the problem, the options with their numbers, and what failed. An entry describes the design of its time.
[Architecture](../docs/architecture.md) describes the present one, and defines the terms. Models wrote the entries, and did the reviews that they mention.

## Key decisions, in reading order

| Entry | Decision | Does it still hold? |
| --- | --- | --- |
| [What the published escrow protocols do, and what we take](protocol-research.md) | Units move between servers as cumulative totals with one writer each, so a lost or repeated message cannot oversell. | Yes |
| [A share is replicated inside its site](replication-inside-a-site.md) | Each share is a Raft group of three hosts in one site, so a paused server strands neither units nor ids. | Yes |
| [The log carries rows, not commands](physical-replication.md) | The leader decides once, logs the changed rows, and holds its responses until they commit. | Yes. A new leader now [decodes pools at their first use](failover-with-large-state.md) |
| [How an id finds its one decider](id-routing.md) | An id names its site or shard, which gives it one decider on either side of a split. | Yes. Shards and sites [can now be added](growth.md) |
| [Outcome store](outcome-store.md) | Outcomes live in an append-only log with an index in memory, because Pebble took eight times the CPU. | Yes. Deleted pools are now [compacted](compaction.md) |
| [Write-ahead log](write-ahead-log.md) | A node's replicas share one log of numbered frames, which tells a torn tail from damage. | Partly: [torn blocks](torn-blocks.md) changed how a frame is written |
| [Moving rights ahead of demand](rebalancing.md) | Shards fetch units ahead of their measured demand, so that buyers rarely wait for another site. | Yes |
| [Ids that go to the pool's rights, and few brokers](pool-affinity.md) | A small pool's ids go to the one shard of the site that holds its units, which ended a collapse on 1,000 nodes. | Yes |
| [Sold-out proofs: leases at every level](sold-out-leases.md) | `sold_out` is proven from leased lower bounds on what each site has sold, instead of by asking every shard. | The idea does. Its mechanisms gave way to [count reports](count-reports.md) and the next entry |
| [Matching releases without a market](instant-leases.md) | A release into a sold-out pool is matched with a waiting request, so that the proof need not be withdrawn. | Yes, but its cost per pool limits [the record on-sale](record-on-sale.md) |
| [Grants over several pools](carts.md) | One log entry grants a whole cart, and a global order of waiting carts prevents deadlock. | Yes |
| [Holds expire by a logged shard time](shard-time.md) | Holds expire by a clock that the shard logs, so that no wall clock ends one early. | Yes |
| [Keeping the units where the buyers are](placement.md) | Free units follow recent demand or an operator's weights, so that a site that is cut off can keep selling. | Yes |
| [Availability reads from tables of changes](availability-tables.md) | Each reader keeps a table of all pools, which shards update with their changes. | Yes, but it cannot follow the record on-sale |
| [Recovery under a fixed fault model](recovery-fault-model.md) | Restored and empty disks confirm nothing, under a fixed list of faults instead of ever more special cases. | Yes |
| [Retiring a silent witness](witness-retirement.md) | A witness that has been silent for 15 s is retired by a logged step, so that a long-dead node stops no site after a power loss. A site that is cut off retires no remote witness. | Yes |
| [Off-site copies, backups and remote durability](off-site-copy.md) | Each shard's record log is copied to another site, and a write can wait for that copy. | Yes |
| [Recovering from lost commits](settlement.md) | A shard that may have lost commits restarts owning nothing, and the shop's records decide what was sold. | Yes, but the next entry replaces its file of calls |
| [Settling from each order's state](settlement-from-states.md) | The shop gives each order's last state and version, so that a settlement infers no history. | Yes |
| [An id belongs to one order](id-reservation.md) | A deleted pool keeps its ids reserved for at least ten minutes, which replaced a clock that let timely confirms expire. | Yes |
| [Adding shards and sites](growth.md) | Every earlier shard records a new one before it serves, so no configuration file decides which shards exist. | Yes |
| [Which mechanisms pay](mechanisms-that-pay.md) | Six proposed simplifications were measured, each by switching a mechanism off. | Yes |
| [The record on-sale](record-on-sale.md) | A million attempts a second on 130,000 small pools is far out of reach, mostly for the messages that move units. | Yes |
| [One stream per pair of shards](shard-streams.md) | Each pair of shards gets one ordered stream and one lease for all pools, instead of timers and leases for each pool. | It is being built, beside the present core |
| [Building the stream protocol beside the old core](stream-core.md) | One admission path behind a build tag. It sends half the records in a burst, and is still slower where released units are resold. | Not yet the default |

## Other entries

### Escrow and `sold_out`

- [Count reports, and leases that survive a change of leader](count-reports.md)
- [Releases into a sold-out pool](releases-into-sold-out-pools.md)
- [Restarts while a pool is sold out](restarts-of-sold-out-pools.md)
- [The cost of many sold-out shows](sold-out-cost.md)
- [Fewer messages and waits in small pools](small-pool-policy.md)
- [One order for waiting requests and carts](one-priority-order.md)
- [Leases across a suspend](suspended-clocks.md)
- [A late expiry, or a false refusal](late-expiry-or-false-refusal.md)
- [Adjustments, the limit and deletion](adjustments-and-deletion.md)
- [Carts, extensions and deletion under the allocator's earlier fixes](carts-and-earlier-fixes.md)

### Features

- [Parents, amendments and choices](orders.md)
- [Opening and closing a pool](opening-and-closing.md)
- [Schedules and scoped tokens](schedules-and-scoped-tokens.md)
- [Grant versions in the interface](grant-versions.md)
- [The event feed](event-feed.md)
- [A deleted pool's events](event-retention.md)
- [Pool status without asking every shard](pool-status.md)
- [Filters and pages of the pool list](pool-listing.md)
- [Limits on filtered lists](list-limits.md)
- [Auditing many pools](audits.md)
- [Importing a spreadsheet](pool-import.md)
- [An import ignores no column on its own](import-unknown-columns.md)
- [Cluster-wide figures on the dashboard](dashboard.md)
- [One status for the whole cluster](cluster-status.md)

### Clients and overload

- [The client that chooses its shard](adaptive-client.md)
- [Few active shards, and a choice among them](active-shards.md)
- [Ids that a shop computes](own-ids.md)
- [Batching and failover in the Go client](client-batching.md)
- [A waiting call costs only its memory](client-backlog.md)
- [The stream protocol](stream-protocol.md), and its [binary frames](binary-frames.md)
- [Groups of calls, and the distance to TigerBeetle](call-groups.md)
- [The Go client's path for other languages](proxy.md)
- [Proxies, and input that was ignored](proxies-and-ignored-input.md)
- [Load balancers](load-balancers.md)
- [The HTTP server and its JSON library](http-server.md)
- [Admission control](admission-control.md)
- [The admission queue](admission-queue.md)
- [Connection storms](connection-storms.md)
- [Idle connections leave the HTTP server](idle-connections.md)
- [Limits that pools share](shared-limits.md)

### Replication and storage

- [The commit path](commit-path.md)
- [Appending to both followers, or batching the third copy](third-copy.md)
- [Flush pacing](flush-pacing.md), which [pacing the event loop](loop-pacing.md) has replaced
- [Rows in pages, and holds in expiry order](row-pages.md)
- [The outcome index's load, and the size of record writes](index-load.md)
- [Applying entries: the index, the rows and the holds](applying-entries.md)
- [The background cost of replication](replication-cost.md)
- [Election timing](election-timing.md)
- [Failover does not depend on stored state](failover-with-large-state.md)
- [Slow nodes](slow-nodes.md)
- [The rate of yields](yield-rate.md)
- [Oversized entries and packets](oversized-entries.md)
- [Torn blocks and ignored sync flags](torn-blocks.md)
- [Freeing a deleted pool](compaction.md)
- [Repairing a compacted record log](record-log-repair.md)
- [Frozen file systems](frozen-file-systems.md)

### Links between nodes

- [Peer transport: who makes the system call, and what TLS costs](peer-transport.md)
- [Gateways between sites, and fewer probes](gateways.md)
- [Detecting, bypassing and healing link failures](link-failures.md)
- [A budget for probes, repeats and dials](probe-budget.md)
- [Repeats wait for delivery](saturated-hosts.md)

### Recovery and upgrades

- [The restart rule, as built](restart-rule.md)
- [Recovery on positive evidence](recovery-evidence.md)
- [A replicated row instead of witnesses](replicated-witness-row.md)
- [A destroyed site](lost-site.md)
- [Growth beside disk marks and witness watermarks](growth-and-recovery.md)
- [Waits of 2 to 3 s after a recovery](waits-after-recovery.md)
- [The simulator's totals did not balance just after some settlements](imbalance-after-a-settlement.md)
- [Evolvable formats and the cluster version](cluster-version.md)
- [Checking the upgrade to disk format 5](upgrade-to-format-5.md)
- [One full stop into cluster version 10](full-stop-upgrade.md)

### Measurements

- [Where the on-sale's time goes on 200 nodes](where-the-time-goes.md)
- [Roofline](roofline.md)
- [Throughput on three nodes](throughput.md)
- [CPU per response](cpu-per-response.md)
- [The CPU time of allocators and rows](escrow-cpu.md)
- [A node's threads](thread-count.md)
- [Thread wake-ups](thread-wakeups.md)
- [Comparing with peers in one run](peer-comparison.md)
- [Runs on separate machines](scale-runs.md)
- [What each step gained on 1,000 nodes](scale-steps.md)
- [Workloads whose author did not know the placement policy](held-out-workloads.md)
- [Did the new features slow down the old workloads?](regressions-without-faults.md)
- [What the last release's fixes cost](cost-of-the-last-fixes.md)
- [What the fixes since `121a5fa5` cost](cost-of-the-correctness-fixes.md)
- [Earlier measurements](earlier-measurements.md)

### Models, simulation and checks

- [Model checking: what the models found](model-checking.md)
- [What the model of the stream protocol found](shard-stream-model.md)
- [Reviewing and testing the stream protocol](stream-review.md)
- [Placement in the stream core](stream-placement.md)
- [The stream core on real processes](stream-core-on-processes.md)
- [Modelling recovery with membership changes](recovery-model.md)
- [What the simulator found](simulator-findings.md)
- [A simulator that can find faults in recovery](simulator-variants.md)
- [Fault sequences](fault-sequences.md)
- [Failpoints and rare-path counters](failpoints.md)
- [Checking histories of tens of millions of calls](history-checker.md)
- [An open-loop generator that survives the faults it injects](load-generator.md)
- [Link emulation in dev clusters](link-emulation.md)
- [Promise check](promise-check.md)
- [What the promise check believes about closed and deleted pools](promise-check-after-deletion.md)
- [Parents, choices, amendments and schedules in the promise check](promise-check-tours.md)
- [Simulator tests that passed by their seed](seed-dependent-tests.md)
- [Two seeds without progress](two-stalled-seeds.md)
- [Simulator sweeps of earlier commits](earlier-sweeps.md)
- [The default tests sample their sweeps](test-suite-on-two-cores.md)
- [CI runs in lanes with their own cores](ci-lanes.md)

### Reviews and merges

- [Design review of the core](design-review.md)
- [A newcomer's review](newcomer-review.md)
- [Audit of suspected defects](audit-of-suspected-defects.md)
- [A review of the checks that were changed after a failure](loosened-checks.md)
- [A review of the promise check's exemptions](promise-check-exemptions.md)
- [A review of the settlement from states and of its tests](review-of-settlement-from-states.md)
- [Separating Raft and recovery from the replica](replication-packages.md)
- [The features that were not released](unreleased-features.md)
- [Merging the features into the released line](merge-of-the-features.md)
- [Merging two lines of the client and the proxy](merging-the-clients.md)

## Bugs, by area

Most are fixed. [Known issues](../docs/known-issues.md) lists those that are open.

### Moving units and proving `sold_out`

- [An incomplete status counted a decrease twice, or not at all](bug-decrease-counted-twice.md)
- [A fallback broker's estimate omitted its site](bug-fallback-broker-estimate.md)
- [A site's last running shard was found too late](bug-fallback-broker-notice.md)
- [A fallback broker's resales could not be released during a later cut](bug-fallback-resale-without-overdraft.md)
- [Releases and new rights went to shards that had stopped long before](bug-handoff-to-stopped-shard.md)
- [A rejection could send a release across a cut](bug-handoff-to-unprobed-site.md)
- [One large request drained the other sites for good](bug-large-request-drained-other-sites.md)
- [A large request failed for as long as small ones arrived](bug-large-request-starvation.md)
- [A large request was refused while its units moved](bug-large-request-while-rights-move.md)
- [A lost history that had only changed rows was not noticed](bug-lost-transfer.md)
- [A failover dropped a broker's overdraft request](bug-overdraft-request-lost.md)
- [A healthy shard counted as unreachable on slow links](bug-parked-report-was-no-reply.md)
- [An order of 4 seats timed out while 40,000 were unsold](bug-quiet-site-starvation.md)
- [Decreases timed out for as long as raises arrived](bug-raises-starve-decreases.md)
- [A handoff in flight at a cut blocked its id until the heal](bug-read-behind-handoff.md)
- [A refill of one unit too many stopped a broker](bug-refill-rounding-panic.md)
- [Requests that could buy nothing drew all rights from a quiet site](bug-rejected-requests-draw-rights.md)
- [A site could not release resold units during a cut](bug-release-waits-for-heal.md)
- [Releases at healthy shards waited for a stopped origin](bug-release-waits-for-origin.md)
- [Units that were released at a member were not placed](bug-released-units-at-member-were-not-placed.md)
- [Steady releases delayed the refusals of a distant site](bug-releases-starve-distant-refusals.md)
- [A handoff's id could repeat](bug-reused-handoff-id.md)
- [A member refused buyers on an estimate from before a release](bug-stale-shortage.md)
- [Requests timed out under excess demand on slow links](bug-timeouts-under-excess-demand.md)
- [A 503 named the wrong reason](bug-wrong-reason.md)

### Parents, choices and schedules

- [Placed children postponed their parent's rounds](bug-children-postpone-rounds-of-parent.md)
- [A choice was refused on an estimate from before its arrival](bug-choice-on-a-stale-estimate.md)
- [A choice over partly sold pools timed out](bug-choice-over-partly-sold-pools.md)
- [A replayed close missed a later schedule](bug-close-misses-superseding-schedule.md)
- [A choice was granted under a closed id](bug-closed-id-granted-by-choice.md)
- [Requests that got `423` moved a closed pool's units](bug-closed-pool-requests-move-rights.md)
- [A delayed copy registered a child whose creation had got 404](bug-delayed-copy-registers-refused-child.md)
- [A parent ignored the placement of its children](bug-parent-ignores-placement-of-children.md)
- [A placed child ended its parent's creation weights](bug-placed-child-ends-creation-weights.md)
- [A pool at its limit of calls could be closed, and never opened](bug-pool-at-call-limit-never-reopens.md)
- [A parent's raise ignored its placed children](bug-raise-of-parent-ignores-placed-children.md)
- [The repeat of a lost close hid a later close](bug-repeated-close-hid-a-later-close.md)
- [A sale call took effect after its `id_conflict`](bug-sale-call-conflict-was-not-final.md)
- [A request for a section of a closed venue got a final `sold_out`](bug-sold-out-under-closed-parent.md)
- [A parent's surplus ignored its placed children](bug-surplus-of-parent-ignores-placed-children.md)
- [Waiting choices kept shards overloaded](bug-waiting-choices-overload.md)

### Holds and clocks

- [A timely confirm behind a waiting amendment got `409 expired`](bug-confirm-behind-amendment.md)
- [A confirm that arrived in time got `409 expired`](bug-confirm-behind-release.md)
- [A timely confirm got `409 expired` after a failover](bug-confirm-during-failover.md)
- [A timely confirm got `409 expired` after a short pause](bug-confirm-late-after-short-pause.md)
- [One waiting request made holds expire 14 s late](bug-expiry-paused.md)
- [Batches of holds outran expiry](bug-holds-outrun-expiry.md)
- [Holds from before format 6 delayed expiry after each failover](bug-old-holds-delay-expiry.md)
- [A replay called an overdue hold `held`](bug-overdue-hold-replayed-as-held.md)
- [A second stall ended the grace period of an outage](bug-second-stall-ends-grace.md)
- [Wrong clocks cause a false refusal or an early expiry](bug-wrong-clocks.md)
- [A computed `TTL` of 0 makes a permanent grant](bug-zero-ttl.md)

### Deleted pools and reused ids

- [An amendment added units of a deleted pool](bug-amendment-adds-deleted-pool.md)
- [A delayed copy of a write acted on the next use of its id](bug-delayed-copy-cancels-reused-id.md)
- [A pool was deleted after `DELETE` had got `409 pool_in_use`](bug-delayed-deletion.md)
- [A waiting deletion got 404 while other shards could still sell](bug-deletion-not-found-too-early.md)
- [A deletion got `pool_in_use` for a cancelled grant](bug-deletion-refused-for-lost-cancel.md)
- [A confirm that got 503 confirmed a later hold with its id](bug-detached-confirm-of-reused-id.md)
- [An id was granted again after its confirm had got `409 expired`](bug-refused-id-reused-after-deletion.md)
- [Repeats executed again after an exchange and a deletion](bug-results-lost-after-exchange.md)
- [A status said `open` for a pool that never opened](bug-status-open-after-close.md)
- [A release that waits at its pool's deletion closes the freed id](bug-waiting-release-closes-freed-id.md)
- [A write took effect after its retry got `404`](bug-write-after-not-found.md)

### Restored, lost and damaged disks

- [A site of added nodes did not halt on empty directories](bug-added-nodes-never-halt.md)
- [A snapshot in a new volume went unnoticed on btrfs](bug-btrfs-has-no-volume-id.md)
- ["Another incarnation has served" lasted one term](bug-contrary-pin-lasted-one-term.md)
- [The repair of a record log needed an offset that was not logged](bug-damage-without-offset.md)
- [A disk that was known to be damaged or old still confirmed others](bug-damaged-disks-counted-as-logs.md)
- [Damage to the last frame of two WALs lost a grant](bug-damaged-wal-tails.md)
- [A leader that resumed from a pause reported lost state](bug-deposed-leader-reports-halt.md)
- [The remedy for a halt lost grants if the directories returned one at a time](bug-directories-returned-one-at-a-time.md)
- [A second start reset a disk's age](bug-disk-age-reset.md)
- [In a cluster of one site, the records of drained nodes confirm nothing (open)](bug-drained-local-records.md)
- [Witnesses that were drained during an outage stalled the site](bug-drained-witnesses.md)
- [Damage to every WAL halts a site, although each entry may have an intact copy](bug-every-wal-damaged.md)
- [Unverified stored bytes accused an intact replica](bug-false-divergence.md)
- [An ordinary restart reported lost state](bug-false-halt.md)
- [Three nodes that returned to their former machines oversold](bug-former-machines-without-witnesses.md)
- [Former voters on restored volumes formed a second group](bug-former-voters-after-a-cut.md)
- [A halt after a false vouch outlasts the diverged disk](bug-halt-after-false-vouch.md)
- [The remedy for a halt did not wait for a node to catch up](bug-halt-remedy-never-waited.md)
- [A halted site confirmed another site's restored voters](bug-halted-witness-confirms.md)
- [Idle shards resumed just before their neighbor halted](bug-idle-shards-beside-an-old-disk.md)
- [A node exited after an interrupted WAL write](bug-interrupted-wal-write.md)
- [An intact witness that lags beside a restored voter confirms no other shard](bug-lagging-witness-is-outdated.md)
- [Leftover WAL segments made a complete copy count as damaged](bug-leftover-wal-segments.md)
- [A machine that resumed from a memory snapshot kept its proof](bug-memory-snapshot.md)
- [A missing checkpoint or WAL segment went unnoticed](bug-missing-files.md)
- [Stalls on intact disks](bug-necessary-stalls.md)
- [A witness that knew its disk to be old confirmed restored voters](bug-old-witness-confirms.md)
- [Outdated witness records confirmed restored volumes](bug-outdated-witness-records.md)
- [Idle shards served on directories that were known to be old](bug-pending-halt.md)
- [A poll could end on answers from before another voter's loss](bug-poll-spanned-a-restart.md)
- [A waiting voter forgot a commit that it had heard of](bug-poller-forgets-learned-commit.md)
- [A promoted spare ignored its surviving watermark](bug-promoted-spare-watermark.md)
- [A reboot stopped a shard whose third voter had long been down](bug-reboot-beside-an-absent-voter.md)
- [A repair deleted every copy of a shard](bug-repair-deletes-every-copy.md)
- [The repair of damaged disks named the wrong files after a recovery](bug-repair-procedure-names-retired-log.md)
- [A restore on a file system without birth times oversold](bug-restore-without-birth-times.md)
- [A restore that omitted `canary*` or `origin` oversold](bug-restore-without-canary.md)
- [A restore by `rsync` without `--times` oversold](bug-restore-without-times.md)
- [Restored files looked like a power loss](bug-restored-files.md)
- [A witness that was restored without a reboot confirmed restored voters](bug-restored-witness-unnoticed.md)
- [Restored witnesses confirmed again once they had caught up](bug-restored-witnesses-caught-up.md)
- [Restored witnesses confirmed a restored site while the intact one was down](bug-restored-witnesses-outvote-an-intact-one.md)
- [A move that was reverted after a vouch lost a grant](bug-reverted-move-after-a-vouch.md)
- [A pool's `scheduled` or `closed` preceded its `created`](bug-sale-event-before-restored-creation.md)
- [A node failed on sectors above 4 KiB](bug-sectors-above-4-kib.md)
- [With one replica, damage up to the WAL's end lost grants silently](bug-single-replica-wal-tail.md)
- [A snapshot in a new volume looked like a power loss](bug-snapshot-in-a-new-volume.md)
- [A node panicked at every start after a gap in its WAL](bug-stale-wal-records.md)
- [A timeout confirmed stale watermarks](bug-timeout-confirmed-watermarks.md)
- [A voter joined another history of its own term](bug-two-histories-in-one-term.md)
- [Losses that no node can notice](bug-undetectable-losses.md)
- [Witnesses that missed their drain confirmed restored voters](bug-undrained-witnesses-confirm.md)
- [An unreadable sector stopped every start](bug-unreadable-sector.md)
- [A power loss undid `token revoke`](bug-unsynced-replacement.md)
- [A vouch let a moved node's former machine resume](bug-vouch-after-a-move.md)
- [A vouch left a fence claimable, and a later restore lost a grant](bug-vouch-leaves-a-fence-claimable.md)
- [A watermark on the data volume proved a restored disk](bug-watermark-on-a-volume.md)
- [An emptied witness was ready before it had its records](bug-witness-ready-without-records.md)
- [In a cluster of one site, witnesses without a record confirmed old disks](bug-witness-without-a-record.md)

### Backups, off-site copies and recoveries

- [Remotely durable writes failed although an added site was up](bug-added-site-gives-no-remote-durability.md)
- [A backup succeeded without acknowledged grants](bug-backup-from-deposed-leader.md)
- [`backup --follow` stopped advancing after the CA's replacement](bug-backup-outlives-ca.md)
- [An older build would restore a newer backup](bug-backup-without-cluster-version.md)
- [`backup --follow` stayed current without its files](bug-backup-without-its-files.md)
- [The catch-up of the off-site copies made a healed site unreachable](bug-copy-catch-up-fills-link.md)
- [After "Retire a region", off-site copies were on their shards' own machines](bug-copy-on-the-shards-own-machines.md)
- [A restore ignored damage in a backup's journal](bug-damaged-backup-journal.md)
- [A damaged journal at a holder lost remotely durable writes without a question](bug-damaged-holder-journal.md)
- [A refused backup replaced the saved `cluster.toml`](bug-failed-backup-replaces-configuration.md)
- [A fence skipped the incoming voter of a swap, and lost a grant](bug-fence-skips-the-incoming-voter.md)
- [Refused deletions used memory without a bound](bug-fence-times-grow.md)
- [A forced recovery asked for consent on an intact cluster](bug-forced-recovery-before-first-copy.md)
- [An upgrade from disk format 4 counted every directory as a copy](bug-format-4-counted-as-a-copy.md)
- [A recovery asked for no consent after the holder's recorders had got new disks](bug-holder-record-lost-with-disks.md)
- [A malformed recovery step stopped a node, or exhausted its memory](bug-malformed-recovery-step.md)
- [A restored shard served for 62 s beside a copy with later commits](bug-new-leader-overlooks-former-holder.md)
- [A new leader overlooked the off-site copy, which then stayed for ever](bug-overlooked-off-site-copy.md)
- [One paused holder failed remotely durable writes for 25 s](bug-paused-holder-fails-remote-durability.md)
- [A pending recovery that had lost its new disks could be neither finished nor replaced](bug-pending-recovery-loses-its-disks.md)
- [A recovery and a growth waited for each other](bug-recovery-and-growth-deadlock.md)
- [A recovery retired a shard that served](bug-recovery-retires-serving-shard.md)
- [A recovery never finished once its source had failed](bug-recovery-stuck-after-source-fails.md)
- ["Retire a region" left idle shards without an off-site copy](bug-region-move-discards-off-site-copies.md)
- [`node remove` retired the node with the only complete off-site copy](bug-removal-discards-off-site-copy.md)
- [A restore finalized an upgrade](bug-restore-finalizes-upgrade.md)
- [A restore ignored the newest logs of its backup](bug-restore-ignores-backup-of-pending-incarnation.md)
- [A restore with the backup's `cluster.toml` in place reported a lock](bug-restore-locks-itself.md)
- [A restore reused the number of a lost recovery](bug-restore-reuses-recovery-number.md)
- [One small order undid a creation's weights](bug-restore-undid-creation-weights.md)
- [A closed pool sold after a restore](bug-restored-pool-reopened.md)
- [A site on snapshots resold a grant that its off-site copy had](bug-restored-site-ignores-off-site-copy.md)
- [A silent local site failed the writes of a healthy one](bug-silent-site-delays-remote-writes.md)
- [The documents understated what a destroyed site loses](bug-stated-loss-of-a-site.md)
- [An uncreated shard failed a backup, and made a recovery ask for consent](bug-uncreated-shard-blocks-backup-and-recovery.md)
- [A power loss soon after a move destroyed every replica](bug-unsynced-copy.md)

### Settlement

- [`--assume-sold` confirmed a hold that had been resold](bug-assumed-sale-of-resold-hold.md)
- [A refund after `--assume-sold` oversold](bug-assumed-sale-of-returned-units.md)
- [An interrupted `--assume-sold` could not be completed after another recovery](bug-assumed-sale-stuck-after-seal.md)
- [Figures were complete before a settlement](bug-complete-before-settlement.md)
- [A frozen shard saved a conflict for a reused id](bug-frozen-shard-refused-reused-id.md)
- [An imported release stopped the shard's leader](bug-imported-release-after-expiry.md)
- [`KNOWN UNTIL` could be later than a lost write](bug-known-until-after-lost-writes.md)
- [Upgraded nodes accepted the settlement of an older command](bug-older-command-settled.md)
- [The record log lacked superseded sale calls](bug-record-log-lacked-superseded-sale-calls.md)
- [A recovered site refused a pool whose open it had lost](bug-recovered-site-lacked-open.md)
- [The repeat of a lost open or close undoes a later call](bug-repeated-sale-call-before-settlement.md)
- [A settlement gave a call of an unanswered, deleted order to the id's next order](bug-settlement-applied-call-of-unproven-use.md)
- [A settlement released another seller's order](bug-settlement-applied-other-scopes-release.md)
- [A settlement applied an attempt whose retry had taken no units](bug-settlement-applied-refused-attempt.md)
- [A settlement applied a raise that had never happened](bug-settlement-applied-unproven-raise.md)
- [A raise with a reused id blocked the settlement](bug-settlement-blocked-by-raise-with-reused-id.md)
- [A settlement confused the releases of items that a lost amendment had added](bug-settlement-confused-item-releases.md)
- [A settlement consumed the TTL that it had restarted](bug-settlement-consumed-restarted-ttl.md)
- [A settlement dated a deletion by its response](bug-settlement-dated-deletion-by-its-response.md)
- [A settlement dropped a token's channel](bug-settlement-dropped-channel.md)
- [A settlement expired a live cart because one item was empty](bug-settlement-expired-cart-of-empty-item.md)
- [A settlement expired the wrong hold](bug-settlement-expired-live-hold.md)
- [A settlement expired a hold that a refusal had shown to be released](bug-settlement-expired-released-hold.md)
- [A settlement on low disks stopped the voters](bug-settlement-fills-disk.md)
- [A revocation changed what a settlement did](bug-settlement-forgets-revoked-tokens.md)
- [A settlement forgets the cancel of another scope](bug-settlement-forgets-scoped-cancel.md)
- [A settlement took an amendment's `sold_out` for proof of a grant](bug-settlement-granted-id-of-sold-out-amendment.md)
- [A settlement granted an id whose response said `sold_out`](bug-settlement-granted-refused-id.md)
- [The feed did not report the lost orders of a deleted pool](bug-settlement-hid-lost-events.md)
- [A settlement ignored the responses that prove an unanswered write](bug-settlement-ignored-proof.md)
- [A settlement ignored an unanswered exchange whose units were resold](bug-settlement-ignored-unanswered-exchange.md)
- [A recovery from a log of format 5 lost its raises](bug-settlement-lost-old-raise.md)
- [A settlement confused a choice over deleted pools with another use of its id](bug-settlement-of-choices-over-deleted-pools.md)
- [A settlement failed on 12,000 calls of one id](bug-settlement-of-many-calls.md)
- [A settlement confused two unanswered carts with a common pool](bug-settlement-of-overlapping-unanswered-carts.md)
- [A settlement confused the uses of an id](bug-settlement-of-reused-ids.md)
- [A settlement refused an unanswered choice that had been released](bug-settlement-of-unanswered-choice.md)
- [A settlement refused a confirm that a rollback had lost](bug-settlement-refused-confirm-after-rollback.md)
- [A logged invalid request made a settlement fail](bug-settlement-refused-invalid-request.md)
- [A settlement refused the release of a lost grant of the operator](bug-settlement-refused-operator-release.md)
- [A settlement refuses an id that was reused after an unanswered deletion](bug-settlement-refuses-reuse-after-unanswered-deletion.md)
- [A settlement refused some unanswered grants that had conflicted](bug-settlement-refuses-unanswered-reuse.md)
- [A settlement released an expired cart](bug-settlement-released-expired-cart.md)
- [An imported confirm had events for pools that were added later](bug-settlement-reorders-additions.md)
- [The repeat of an interrupted settlement refused its own file](bug-settlement-repeat-after-compaction.md)
- [A settlement applied the calls of an exchanged order again](bug-settlement-repeated-exchanged-calls.md)
- [A replay after a settlement listed units that were added later](bug-settlement-replayed-later-additions.md)
- [A settlement skipped the orders of a shard that was added again](bug-settlement-skipped-added-shard.md)
- [A settlement expired holds by one wall clock](bug-settlement-trusted-one-wall-clock.md)
- [An unanswered grant gave an old release to a reused id](bug-settlement-trusted-unanswered-grant.md)
- [After an assumed sale, a later settlement refused a complete file](bug-settlement-withholds-sold-units.md)
- [An uncreated shard blocked a settlement](bug-uncreated-shard-blocks-settlement.md)

### Disk space

- [A backup refused a volume with room](bug-backup-space-reserve.md)
- [An idle shard with holds filled its disks](bug-clock-saves-fill-disk.md)
- [Repeated deletions starved the compaction of a node's last shard](bug-compaction-starved-last-shard.md)
- [Off-site copies grew in the disk reserve](bug-copies-grow-in-disk-reserve.md)
- [Another site's copies stopped the sales of their holders](bug-copies-use-disk-reserve.md)
- [A deletion on nearly full disks stopped every voter](bug-deletion-on-low-disk.md)
- [The early checkpoint of a low disk stopped every voter](bug-early-checkpoint-fills-disk.md)
- [Two limits of the file formats stopped nodes](bug-format-limits-stop-nodes.md)
- [A filling disk stopped every voter](bug-full-disks-stop-every-voter.md)
- [A voter that filled before its peers exited](bug-full-voter-exits.md)
- [A voter that waited for disk space stayed ready](bug-full-voter-stays-ready.md)
- [Grants used the disk space that the holds needed](bug-grants-use-reserve-of-holds.md)
- [Open holds filled disks of the documented size](bug-holds-exceed-disk-formula.md)
- [Nothing refused holds](bug-holds-without-limit.md)
- [New ids named a shard without disk space](bug-new-ids-name-shard-without-space.md)
- [Each failed start quarantined the WAL again](bug-quarantined-wal-copies-accumulate.md)
- [The record log never shrinks](bug-record-log-growth.md)
- [A recovery fills disks that are over half full](bug-recovery-fills-disks.md)
- [Other sites' new pools used the disk reserve](bug-remote-pools-use-disk-reserve.md)
- [The replacement of a dead node filled the other disks](bug-replacement-fills-surviving-disks.md)
- [A full node that kept restarting was never replaced](bug-restarting-full-node-not-replaced.md)
- [Saved refusals filled the disk reserve](bug-saved-refusals-fill-disk-reserve.md)
- [Disk space was 256 times too large](bug-statfs-block-size.md)
- [The write-ahead log filled the disk reserve](bug-wal-fills-disk-reserve.md)

### Elections, links and slow nodes

- [A blocked log stopped a node, and kept a revoked token valid](bug-blocked-log.md)
- [A link behind a TCP proxy healed 7 s late](bug-cut-behind-tcp-proxy.md)
- [One failed link inside a site gave a node `503` for its duration](bug-cut-inside-site.md)
- [One dead name server made healthy nodes look dead](bug-dead-name-server.md)
- [A drain just before a restart left too few witness records](bug-drain-before-a-restart.md)
- [A drain on erratic disks needed several elections](bug-drain-on-erratic-disks.md)
- [A proposal that Raft dropped would have been acknowledged](bug-dropped-proposal.md)
- [One stalled flush delayed an election by 3 s](bug-election-timeout-after-a-stalled-flush.md)
- [A frozen file system stopped the event loop](bug-frozen-file-system.md)
- [A gateway dropped frames at a failed link inside its site](bug-gateway-did-not-relay.md)
- [On slow disks, the return of leadership failed and repeated](bug-hand-over-loop.md)
- [A read from a hung device blocks the event loop](bug-hung-read.md)
- [After a removal and a rolling restart, a healthy shard could not be found](bug-leader-lookup.md)
- [The status called a shard stopped whose leader refused the asking node](bug-leader-that-refuses-the-asking-node.md)
- [A link with a one-way cut was reported as direct, and then not at all](bug-one-way-cut-reported-as-direct.md)
- [A one-way stall inside a site was not relayed](bug-one-way-stall-was-not-relayed.md)
- [Nothing commits while the only follower fetches a snapshot](bug-only-follower-needs-snapshot.md)
- [An outgoing voter waits for a second witness timeout](bug-outgoing-voter-waits-twice.md)
- [Pacing hid a hung disk from its leader](bug-pacing-hides-a-hung-disk.md)
- [A saturated cluster did not recover at a load that it could carry](bug-saturated-cluster-does-not-recover.md)
- [A very slow leader kept its shard beside moderately slow followers](bug-slow-leader-never-yields.md)
- [A slow link's calls were refused while it connected](bug-slow-link-refused-while-connecting.md)
- [A small site replaced the connections of a peer that was only slow](bug-slow-peer-redialled.md)
- [A snapshot never crossed a slow link](bug-snapshot-over-slow-link.md)
- [SIGTERM did not end a node](bug-stop-never-ends.md)
- [A leader committed its own demotion, and told nobody](bug-unannounced-demotion.md)
- [One node led four of six shards after three added nodes were removed](bug-uneven-leadership.md)

### Bootstrap, growth, upgrades and configuration files

- [An added site got none of an older parent](bug-added-site-gets-no-parent.md)
- [A bootstrap advised to delete its record](bug-bootstrap-advises-deleting-its-record.md)
- [One node without the bootstrap's record made the others create a second cluster](bug-bootstrap-through-a-node-without-the-record.md)
- [A byte order mark inside a CA bundle hides a certificate](bug-byte-order-mark-inside-bundle.md)
- [A close succeeded without a shard that an edited file omitted](bug-close-omits-shard-of-edited-file.md)
- [Concurrent commands lost each other's edits](bug-concurrent-file-edits.md)
- [The manual's `copy_files` skipped symbolic links](bug-copy-files-skips-links.md)
- [Credential commands broke a cluster's files, and misread saved ones](bug-credential-commands.md)
- [The remedy for a site that was added to an outdated file failed](bug-divergent-site-addition-remedy.md)
- [With one replica, a drain checked the wrong node](bug-drain-check-ignores-added-shards.md)
- [An edit made a credentials file unreadable to its node](bug-edit-locks-out-reader.md)
- [An edit by a member of a file's group lost that group](bug-edit-loses-group.md)
- [A first bootstrap with mixed releases isolates the older nodes](bug-first-bootstrap-with-mixed-releases.md)
- [The first site of a grown cluster resumed on snapshots during a cut](bug-first-site-ignores-added-site.md)
- [A growth and a removal waited for each other](bug-growth-and-removal-deadlock.md)
- [A trailing space made one machine two hosts](bug-host-label-with-space.md)
- [An HTTP/1.0 refusal of the WebSocket upgrade blocked every grant call](bug-http10-upgrade-refusal.md)
- [A node of an uncreated site made ids of its shards](bug-ids-of-an-uncreated-site.md)
- [New ids stayed in another site after a node was added behind a balancer](bug-ids-stay-remote-after-node-addition.md)
- [A new cluster started at the previous cluster version](bug-new-cluster-starts-at-old-version.md)
- [A node with an outdated configuration gave final responses from it](bug-outdated-node-final-responses.md)
- [A placement missed a site that was being added](bug-placement-misses-added-site.md)
- [A repaired machine shared the label of the node that had left it](bug-readded-host-label.md)
- [Removed nodes became voters again](bug-removed-nodes-become-voters.md)
- [A second bootstrap on unmounted directories created a second cluster](bug-second-bootstrap.md)
- [A bootstrap through the API created a second cluster](bug-second-bootstrap-through-the-api.md)
- [A second bootstrap was refused only if an operator had copied a file](bug-second-bootstrap-without-a-record.md)
- [A bootstrap created an added site a second time](bug-second-creation-of-an-added-site.md)
- [A bootstrap that timed out did not record the site that it had created](bug-timed-out-bootstrap-recorded-no-site.md)
- [A truncated tokens file removed a token's scope](bug-truncated-tokens-file.md)
- [An uncreated shard blocked closes, deletions and complete reads](bug-uncreated-shard-blocks-broadcasts.md)
- [A restart before a shard's first report needed a vouch](bug-upgrade-restart-stall.md)

### Clients, the proxy and HTTP

- [Without WebSocket, an unreachable site delayed local grants](bug-batches-blocked-by-remote-site.md)
- [Several blocked pools could hold every connection](bug-blocked-pools-hold-connections.md)
- [Blocked pools delayed the expiries of a healthy one](bug-blocked-pools-keep-slots.md)
- [One Go client at twice the capacity stopped selling](bug-client-collapse-in-overload.md)
- [Small defects of the Go client and the proxy](bug-client-edge-cases.md)
- [A busy Go program refused its own calls after a short fault](bug-client-refuses-after-pause.md)
- [The refusal of a conditional cancel was not replayed](bug-conditional-cancel-refusal.md)
- [A client could not connect past silent, removed or untrusted endpoints](bug-connect-past-unusable-endpoints.md)
- [A call that was sent once and got `423` took effect](bug-copy-applies-after-423.md)
- [The Go client reported "nothing changed" for a write that took effect](bug-definite-error-after-undecided-attempt.md)
- [Connections used every descriptor, and the node exited](bug-descriptors-exhausted.md)
- [A refused finalization was reported as a timeout](bug-finalize-refusal-reported-as-unknown.md)
- [A new client's first ids named stopped shards](bug-first-id-names-stopped-shard.md)
- [Three small faults of the HTTP server](bug-http-edge-cases.md)
- [Behind balancers, new ids named a site that had long been down](bug-ids-bound-to-dead-site.md)
- [New ids stayed in the remote site for good](bug-ids-stay-in-remote-site.md)
- [A release of one unit released every unit](bug-ignored-body.md)
- [A proxy sent local sales through a remote site for good](bug-local-sales-through-remote-site.md)
- [Long polls blocked the writes of a Go client or a proxy](bug-long-polls-block-writes-at-the-proxy.md)
- [Long polls of the feed took a node's connections from writers](bug-long-polls-exclude-writers.md)
- [A final refusal became `503` after a failover](bug-masked-final-refusal.md)
- [Waiting confirms made the proxy refuse every sale](bug-parked-calls-fill-the-proxy.md)
- [Pool calls stayed at a node that was cut off from its peers](bug-pool-calls-stay-at-isolated-node.md)
- [Pool calls failed for good once a site's first three nodes were dead](bug-pool-calls-try-three-nodes.md)
- [The status of the pool `show/audit` was the audit of `show`](bug-pool-named-like-a-route.md)
- [A probe cancelled the calls of a distant client](bug-probe-cancels-distant-call.md)
- [The proxy expanded a relayed query beyond the header limit](bug-proxy-expands-relayed-query.md)
- [The proxy relayed a dot segment in a path](bug-proxy-relays-dot-segment.md)
- [One caller's `503` sent every pool call to a silent site](bug-refusal-moves-every-pool-call.md)
- [Overload refusals kept a client at a blocked node](bug-refusals-keep-a-blocked-stream.md)
- [An overlapping repeat of a refused raise was not marked as a replay](bug-refused-raise-lacked-replay-mark.md)
- [The repeat of a cancelled hold looked like a live hold](bug-replayed-grant-looks-live.md)
- [A repeated `grant create` showed a cancelled hold as held](bug-replayed-grant-unmarked.md)
- [A large response on a slow link timed out in every attempt](bug-slow-response-never-completes.md)
- [Three small differences that were not changed](bug-three-small-differences-in-clients.md)
- [The body of a rejected request ran as the next one](bug-undeclared-body-runs-as-request.md)
- [Silent connections to the peer port excluded peers](bug-unfinished-handshakes.md)
- [An id of an unknown site blocked a proxy's batch](bug-unknown-site-blocks-proxy-batch.md)
- [A deletion ignored `If-Match`](bug-write-ignores-precondition.md)

### Load balancers

- [The balancers refused callers when a machine with several nodes died](bug-balancers-and-a-dead-machine.md)
- [The balancers held a sale for 60 s at a silent node](bug-balancers-wait-for-silent-node.md)
- [One burst made HAProxy mark every node down (partly open)](bug-haproxy-burst.md)
- [HAProxy's send buffer stalled large lists](bug-haproxy-send-buffer.md)
- [HAProxy does not repeat a batch of over 125,000 bytes (open)](bug-haproxy-large-batches.md)
- [Behind nginx, an HTTP/1.0 release returned every unit](bug-nginx-drops-http10-body.md)
- [nginx refused every caller while all nodes ran](bug-nginx-marks-nodes-down.md)
- [nginx sent every new caller to a paused node](bug-nginx-prefers-paused-node.md)
- [The shipped nginx withheld a filtered export](bug-nginx-withholds-filtered-export.md)
- [The shipped nginx did not start with 33 nodes or more](bug-nginx-zone-too-small.md)
- [One caller's cancellations close other callers' connections behind TCP passthrough](bug-shedding-behind-passthrough.md)
- [The balancers cut an export that was read steadily](bug-slow-export-behind-balancer.md)
- [A truncated export looked whole to an HTTP/1.0 caller behind a balancer](bug-truncated-export-behind-balancer.md)

### Tokens and scopes

- [The adjustment of a token with a channel was not replayed](bug-channel-token-adjustment.md)
- [An export continued after its token's revocation](bug-export-after-revocation.md)
- [An export used another request's token scope](bug-export-scope.md)
- [The feed showed grants and adjustments outside a token's scope](bug-feed-reveals-hidden-grants.md)
- [A restricted token read the saved refusal of another seller's grant](bug-foreign-refusal-is-replayed.md)
- [A client with an id prefix kept making ids at stopped shards](bug-probe-lacks-id-prefix.md)
- [A restricted token closed another seller's unused id](bug-restricted-token-closes-foreign-id.md)
- [A restricted token's cancel of an unused id was contradicted](bug-scoped-cancel-is-contradicted.md)

### Reads, exports and events

- [An audit reported a correct pool as unbalanced](bug-audit-of-a-moving-pool.md)
- [A complete audit omitted a pool](bug-audit-page-omits-pool.md)
- [`events --cursor-file` skipped events after a power loss](bug-cursor-synced-before-events.md)
- [The default feed was another site's while the first balancer did not respond](bug-default-feed-site-is-guessed.md)
- [The released `pool audit-all` got `400`](bug-empty-audit-prefix.md)
- [A compressed list was empty](bug-empty-compressed-list.md)
- [`events --follow` ended at a replacement of the CA](bug-events-follower-ignores-new-ca.md)
- [A settlement's export omitted a confirm that took effect after its 503](bug-export-omits-detached-confirm.md)
- [An export showed a half-applied cancel or exchange](bug-export-shows-partial-return.md)
- [`cursor=now` started in the past](bug-feed-now-at-a-deposed-leader.md)
- [`cursor=now` skipped events when a long poll moved](bug-feed-now-skips-events.md)
- [The feed never passed the raises of an earlier format](bug-feed-stalls-on-old-raises.md)
- [Sums of shards that were read at different instants](bug-figures-read-at-different-instants.md)
- [A pool's first status during an outage omitted responding shards](bug-first-status-omits-shards.md)
- [A burst of lists after a creation stalled grants](bug-list-burst-after-a-creation.md)
- [A new pool was listed as complete with a limit of 0](bug-list-shows-limit-zero.md)
- [A broker lost sight of a member's free units](bug-member-units-counted-as-used.md)
- [A new pool's complete status omitted an acknowledged grant](bug-new-pool-status-omits-grant.md)
- [Events from before format 6 lost their pool, or vanished](bug-old-events-need-dropped-versions.md)
- [The proxy cut a partial export when a large site was lost](bug-partial-export-silence.md)
- [A partial export lost a healthy shard's grants](bug-partial-export-stops-at-a-return.md)
- [Timeouts of many shards ended a partial export](bug-partial-export-timeouts.md)
- [A polled list never recovered from a pause](bug-polled-list-never-recovers.md)
- [The proxy corrupted an export that a balancer had compressed](bug-proxy-corrupts-compressed-export.md)
- [A proxy served another site's feed](bug-proxy-feed-switches-site.md)
- [An open's only event can lack its id](bug-sale-event-lacks-id.md)
- [An export with a filter failed on a healthy cluster](bug-silent-filtered-export.md)
- [A slowly read export was cut behind nginx and the proxy](bug-slow-export-cut-by-receive-buffer.md)
- [A status never showed `allocated` above `limit`](bug-status-hides-oversell.md)
- [Exports ended early](bug-truncated-export.md)
- [A burst of audits stopped sales](bug-unbounded-reads.md)

### Imports and commands

- [A command's new id moved to the site of its next URL](bug-command-id-leaves-its-site.md)
- [Three values that the commands misread](bug-commands-accept-ambiguous-values.md)
- [Completion ran a pool's name as a command](bug-completion-executes-name.md)
- [`escrowd dev` printed "Ready" after its data was deleted](bug-dev-cluster-without-its-data.md)
- [`escrowd events` failed on a healthy feed with many refusals](bug-events-command-fails-on-refusals.md)
- [`escrowd events` never ended beside a stopped shard](bug-events-command-never-ends.md)
- [A backup or a recovery that timed out exited with 1](bug-exit-code-of-timeouts.md)
- [The import guessed, and could create 500,000 seats for 500](bug-import-guesses.md)
- [An emptied `windows` cell succeeded, and the pool stayed closed](bug-import-ignores-emptied-windows.md)
- [A window in a misnamed column opened its sale at once](bug-import-ignores-window-column.md)
- [An invalid file of 8 MiB took over 1 GiB](bug-import-memory.md)
- [A repeated import reopened a closed pool](bug-import-reopens-closed-pool.md)
- [An import sold subtotals, and ignored a misnamed parent](bug-import-subtotals-and-parent-column.md)
- [A restricted token imported a part of a file](bug-import-with-restricted-token.md)
- [Two operator commands did something other than they said](bug-misleading-node-commands.md)
- [The help omitted `windows` and `quarantined`](bug-pool-help-omissions.md)
- [Superseded schedules and placements were reported as set](bug-superseded-bulk-call.md)

### Dashboard, status and alerts

- [The alerts disagreed with their documents](bug-alert-rules.md)
- [The dashboard showed no rates behind a balancer](bug-dashboard-behind-balancer.md)
- [The dashboard showed a parser's error for a balancer's `502`](bug-dashboard-error-page.md)
- [The dashboard's order, warnings and inputs](bug-dashboard-order-and-input.md)
- [The dashboard failed with a restricted token, on a phone, and after two pauses](bug-dashboard-restricted-token-phone-and-pause.md)
- [The dashboard made false statements](bug-dashboard-statements.md)
- [The dashboard showed a wrong state for sections, presales and recovered pools](bug-dashboard-wrong-pool-state.md)
- [The dashboard ranked pools by partial and old request rates](bug-dashboard-wrong-request-rates.md)
- [A voter that was fetching a snapshot counted as healthy](bug-fetching-voter-counted-as-healthy.md)
- [No node was ready while shards sold, and the spare of a dead site was ready](bug-readiness.md)
- [Nodes are ready while no shard has ever served](bug-ready-before-bootstrap.md)
- [The dashboard doubled the request rate of a batched load](bug-request-rate-of-batches.md)
- [The advice for two lost disks omitted the new machines](bug-status-advice-omits-new-machines.md)
- [`cluster status` advised replacing voters that were running](bug-status-blames-running-voters.md)
- [The status was healthy while a shard refused confirms](bug-status-ignores-low-disk-space.md)
- [A node without its event loop named itself wrongly, hung or panicked](bug-status-without-event-loop.md)
- [Failures of the last checks that have no diagnosis](bug-undiagnosed-stalls.md)
- [An unsettled recovery raised no alert](bug-unsettled-recovery-alert.md)
- [The dashboard misstated choices, closes and unreachable sites](bug-dashboard-choices-and-cuts.md)

### Tests, checkers and documents

- [`bench` printed `ok` for checks without evidence](bug-bench-passes-without-evidence.md)
- [The documents contradicted each other](bug-contradictory-documents.md)
- [The documents contradicted each other again](bug-contradictory-promises.md)
- [The link emulator delivered a dead node's messages at a heal](bug-emulator-delivers-after-kill.md)
- [The Go example kept the charge of a swept order](bug-example-keeps-charge.md)
- [The Go example refunded a confirmed order after a recovery](bug-example-refunds-confirmed-order.md)
- [Failures after the recovery and the placement of rights were joined](bug-integration-seeds.md)
- [The simulator rejected a documented stall](bug-oracle-informed-drained-node.md)
- [The simulator's oracles excused stalls that were not necessary](bug-oracles-excused-needless-stalls.md)
- [The promise check enforced 10 s where the manual promises 2 s](bug-promise-check-coverage.md)
- [A test of the proxy failed by chance under the race detector](bug-proxy-test-needs-cpu.md)
- [The race detector crashed in tests on the fake clock](bug-race-detector-crash-on-the-fake-clock.md)
- [Tests with relaxed limits, and slow paths, on new seeds](bug-relaxed-escrow-tests.md)
- [The Node.js example failed after its own deletion](bug-repeated-deletion-in-example.md)
- [The runbook tests failed in about one CI run in nine](bug-runbook-test-network.md)
- [The simulator expected progress from a shard whose only record was outdated](bug-simulator-misses-outdated-witness.md)
- [A power loss soon after the other site's disks were replaced needed a vouch](bug-stalls-at-depth-three.md)
- [Five seeds that stalled](bug-stalls-of-new-seeds.md)
- [A test received another test's dials](bug-tests-reused-the-ports-of-stopped-nodes.md)
- [Two tests could get the same ports](bug-tests-share-ports.md)
