# What the simulator found

Seed numbers refer to the code of the day. Any change to the product moves every later event, so each
fix that could recur has a directed test or a seeded bug instead of a pinned seed.
[simulator-variants.md](simulator-variants.md) has the findings in recovery and membership.

## Bugs in the product

| Bug | Found by | Fix |
| --- | --- | --- |
| A caller was told `pool_not_found`; a resent copy of the same call arrived after the pool's creation and was granted. The same held for `grant_not_found` and `pool_in_use`. | History checker, seed 12 of the first 60: an outcome that no request could have decided | A shard saves its latest 4,096 such answers by call id |
| A delete, or a create, succeeded, its answer was lost, and the router's resend got `404` or `pool_deleted`. | History checker, seeds 60 and 459 | The same table |
| The packet decoder dropped any replication message above 1 MiB, the size of a full snapshot chunk. msgp's array limit also bounds byte strings. | Packets pass through their real encoding; seeds 7 and 376 | A separate limit for that field |
| After a follower lost acknowledged entries, each rejection made the leader resend its whole suffix. With duplicated packets the loop grew exponentially. | The same two seeds: it was what made a 50-entry log exceed 1 MiB | The leader ignores a rejection at or below the match index |
| A new leader counted a departing voter's acknowledgement, so a demotion could commit on one of the two remaining voters. Wiping that one stalled the shard. | Progress check, seed 2264. The cause is inferred from the trace; it had just been fixed independently | Every leader reads pending changes from its log |
| With a site's broker down, a sum counted as complete before the stand-in had answered, which gave a false `rights_unreachable`. | Outage check: 10 of the first 1,000 seeds, together with the next two | Completeness follows the selected source |
| Stand-ins were discovered one timeout after another, so two dead candidates and a dead remote broker outlasted a call. | Outage check, seed 968 | Up to 8 candidates are probed at once |
| A request older than 400 ms gave up on the first report of too few units, even one taken in the middle of a transfer. | Reading the code for the two above | The shortage itself must last 400 ms |
| A leader whose pending demotion could not commit stayed in office on the departing voter's heartbeats. As a broker it answered probes and moved nothing, so no stand-in took over. | Outage check, seeds 134 and 9244 of 10,000 | Those heartbeats are ignored too |
| Two drained voters passed leadership back and forth every tick, so no lease wait ever ended. | Progress and quiescence checks, seeds 4502, 6149 and 9594 | A drained node is never a successor |
| A voter was elected after its own demotion had committed. It could commit nothing, held its one follower, and was ignored by the other voter: a permanent stall with all nodes up. | Progress check, seed 4246 of 10,000 | It polls a peer that reports a newer membership, and steps down |
| Under light load, a window that held only releases waiting for a lease passed for a standing queue. A backlog of retries after a heal was then refused as `overloaded`. | Progress check, seed 6668 of 10,000 | A limit needs at least 128 calls in progress |
| A candidate learned of its own committed demotion, and still won. Knowing the newest membership, it never polled again: the same permanent stall as in seed 4246. | Progress check, seed 168 | It ends its campaign, and a leader whose own demotion is pending polls on every tick ([restart-rule.md](restart-rule.md#a-demoted-leader)) |
| Votes lost during a fault raised the election backoff to 2.8 s. The only replica with an electable log waited that long after the heal. | Progress check, seed 8312 of 10,000 | A candidate that backs off repeats its request, and a lost or abandoned election ends the backoff |
| After probes were thinned out, a node asked only two peers in its own site for a moved shard's leader. With five nodes, both questions went to the same peer. | Progress check, seeds 247, 1982, 2970 and 8609, in two runs of 10,000 | Ask a peer on every probe, as for a remote site |

No run found a violation of conservation or a false `sold_out` in unmodified code. Both protocols had
been modelled first, and every bug above lies in code that no model covers. Four runs of 10,000 seeds,
each on newer code, had 5, 2, 0 and 1 failures; the fifth had none. After further speed work, two runs had
4 and 3 in the product, and the second had none with the change to the probes.

Lowering the backoff's cap to 1.4 s would also have fixed seed 8312, but no election could then finish on
slower disks. Ending the backoff at the first rejection was not built either: on slow disks two candidates
share most terms, and the rival's rejection arrives before the deciding vote. With fsyncs of up to 0.5, 1 and
2.5 s at both survivors, the median failover over 60 seeds went from 2.9, 7.4 and 23.6 s to 2.9, 7.4 and 22.9 s.

### Snapshot chunks ended with a segment

In seed 901516 at `7980585`, a shard committed nothing for 2 s after a vouch, while its only follower fetched 291 KB of
records. The first guess, a throttled transfer, was wrong: the chunks were urgent, but held 828 bytes of a permitted
3,624, because `ReadRaw` read one segment and the seed's segments are 561 bytes. Each chunk cost a disk read, 9 ms.

A chunk now continues into the next segments. That shifts the seed's schedule, so the fix was also enabled only from the
vouch on: the snapshot was installed after 0.92 s, and the shard served after 1.19 s. Full segments of the default 64 MiB
gain little. The check still allows 2 s whatever the size of the transfer, so a seed with smaller chunks and more
records could fail it without a defect.

## Checks that were wrong

Each of these changes makes a check accept more, so each is listed with its reason. All are
model-labelled.

| Failure | Why the product was right | Change |
| --- | --- | --- |
| Porcupine: an adjustment of a cancelled id got `id_conflict` | Only a grant request is promised `cancelled` | The model expects the conflict; it is as strict as before |
| Porcupine: `id_conflict` showed a raise's id, and a later request was still refused | The home shard takes the id before the origin mints. No promise ties the two | The model has two steps for a raise whose id saw a conflict |
| A release took effect, the pool was deleted, and the resend got `pool_not_found` | Outcomes last as long as their pool | That answer counts as undecided if a tombstone committed during the call |
| A drained node kept its shard with `replicas = 1` | A single copy never moves | No drain is drawn for that form |
| Outage check: a shard with a Raft leader and two of three nodes up did not serve | Its demotion of a silent voter was pending, and the other remaining voter then died. Two voters tolerate no failure | A shard counts as serving only while it has a leadership |
| No leader 2 s after healing | Heartbeats of the dead leader, delayed by up to 3 s, were still arriving | Healing delivers all delayed packets at once. Starting the 2 s after the last arrival would have been weaker |

## Checks that were too loose

| Check | Now | Shown to fail by |
| --- | --- | --- |
| `held` had no upper bound | A pool's held units are at most its allocated units plus those of unanswered handoffs. A bound per shard would be wrong, because a handoff's target lowers its own `allocated` | The seeded bug `held_counted_twice`, which passed 100 seeds before |
| Any pool's deletion excused a `pool_not_found` | Only the call's own pool, deleted at the id's home or, for a raise, at the origin | `TestOnlyOwnPoolsDeletionExcusesPoolNotFound` |
| The outage check skipped every shard without a leadership | A shard must have one if all its members run, or a majority of its voters have recovered | `TestOutageCheckReportsQuorumWithoutLeader` |

None found a bug in the product in 6,500 seeds. The first form of the third failed seed 116 of 1,500, on
the documented stall above: a pending demotion whose other remaining voter had died. The check first
recognized that stall by its effect, an elected leader that cannot commit while a voter is down. That form
had three gaps, now closed:

- It excused any other reason not to commit. The status now lists the pending voters, and the check requires
  two, one of them down. That skips 10 shards in 10,000 seeds.
- A learner that was down excused a voter that never finished its recovery.
- The wait for a leader delayed the requests that follow, which gave them more time than before. Waiting
  after the requests instead was wrong: in seed 4737 it left 0.34 s, which fell between two terms of an
  excused leader. The two now run side by side.

## What made the simulator sensitive

- **Healing everything hides liveness bugs.** 2,500 seeds passed the check on a fully healed cluster.
  Leaving some nodes down and asking for exactly the reachable units then failed 10 of 1,000.
- **Independent faults rarely line up.** The seeded bugs `vote_ignores_target` and
  `campaign_while_behind` showed no Raft violation in 250 seeds. One compound fault (cut a follower
  off, roll the other back, crash the leader) exposed both within the first dozen.
- **A seeded bug can be caught for the wrong reason.** Three were first "caught" by history violations
  that their rules cannot cause. The one that was traced was the deletion case above, and the other two
  vanished with its fix. The script prints the violation for that reason.
- **A directed test can become vacuous.** When heartbeat responses began to share packets with poll
  answers, the spent-vote test's filter dropped the poll, and the test passed with the rule removed.
  The seeded bug showed it.
- **The exponential resend loop looked like a hang** and cost a nine-minute run. Each seed now has a
  real-time watchdog that names it.

## Not reached

Eleven seeded bugs rely on a Spin variant. Eight of them were given 250 to 400 seeds without a matching
violation: they need a message delayed across a specific change of term, or a window of a few
milliseconds at the end of a lease. They later got [directed tests](failpoints.md).
