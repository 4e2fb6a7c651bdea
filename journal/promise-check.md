# Promise check

A model-labelled review. A model that had written none of the code listed the promises in the README,
the manual and the API description. It checked them over HTTP against real `escrowd dev` clusters, with
its own client and checker. The machine had a load of 30 to 110 on 32 cores, so waits are rough.

## Method

An open-loop client sends 180 to 2,000 orders a second. They include duplicates at other sites, bare ids,
partial and double releases, confirms that race expiry, and cancels that race their grant. Pools of 17 to
100 units stay at their limit. A try is hedged after 250 ms and left open, so late answers count too.

The checker compares all answers to one request byte for byte. It bounds each pool's allocation over time,
from below for oversell and from above for `sold_out`. It reads every id back, and compares the audits and
exports. It detected each of five defects planted in a correct record.

## What held

No run oversold, lost an acknowledged write, changed an outcome, leaked a unit or gave a false `sold_out`.
The figures are from the repeat after the fixes below, at 34b3403.

| Scenario | Result |
| --- | --- |
| Kill; pause for 60 s; resume | Longest waits 0.12, 0.38 and 0.29 s. All 6,000 seats sold, then 3,970 `sold_out`, during the pause |
| Two rolling restarts of 9 nodes | No `503`. Longest wait 0.26 s on ordinary pools, 1.5 s on sold-out ones |
| Wiped and restored disks, alone and with site or cluster restarts | Correct; stalls while a voter is silent, as documented |
| A site wiped while cut off | Its shards halt, and its ids get `503` |
| 13 kinds of damaged files, a full tmpfs, a locked or foreign directory | Rebuilt, or stopped with the cause |
| One-way, flapping and in-site cuts; 14 rounds of overlapping faults | No `503` from 2 s after each heal |
| A site cut off for 60 s | 100% of its ordinary attempts granted; 1,146 waiting orders answered 1.4 s after the heal |
| Two dead nodes of five; add, drain, remove, vouch | Replicas moved |
| About 300 `curl` checks each on 1×1, 1×3 and 3×3 nodes | All as documented |

These ran once, before the fixes: a secured cluster from the manual, with wrong tokens and certificates
and their rotation; `escrowd demo` from the archive and from `go install`; and 72 variants of a
configuration and a workload file. All passed, except that a `null` number in a workload reads as 0.

## What failed

| Finding | Cause | Fix |
| --- | --- | --- |
| Goodput fell to zero at three times capacity | Queues outlasted the timeouts | [Admission control](admission-control.md). Single requests still miss the quick `503` |
| A resumed node and one leader each took up to 250 MiB | The node answered every stale heartbeat, and each answer made a probing leader resend a full append | At most two probes per tick. In three alternating runs, the node's peak fell from 141–199 to 92–102 MiB, and p99 from 75–230 to 21–68 ms |
| A valid request got `408` after a pause | The read deadline passed while its data was in the socket | Data that has arrived is read even after the deadline |

With 8,000 stale requests and a machine load of 95, one resume made an order wait 1.2 s. At loads of 30 to
70 the longest wait after the fix was 0.3 s.

Two failures were the harness's own. It took a node's name in an error line for a replica, and it counted
an order still in flight at the end of a window as unanswered. The final check still fails on any order
that stays unanswered.

## Random faults on 25 processes

`escrowd bench workloads/random-faults-20m.json`, with the project's own checker:

| | 20 minutes, at 032913f | 10 minutes with seed 2, at 34b3403 |
| --- | --- | --- |
| Verdict | Pass | Pass |
| Balanced audits | 700 of 700 | 700 of 700 |
| Calls; ids | 10,148,268; 2,398,955 | 4,821,293; 1,199,510 |
| Transfers per second | 5,059 | 5,177 |
| Elections | 434 | 214 |
| Ordinary wait: p50, p99, max | 12.9, 291, 2,179 ms | 4.2, 83, 725 ms |
| Generator lag: p99, max | 41, 758 ms | 6.9, 64 ms |
| Peak memory of one node | 183 MiB | 139 MiB |

The 20 minutes had 230 faults: 47 partitions, 42 cuts, 39 wipes, 38 pauses, 33 rollbacks and 31 kills.

The 20 minutes were run again at 0a0b9a3, with handoffs and the new event loop: every check passed on
9,711,391 calls, with 700 of 700 audits balanced, 5,032 transfers a second and 426 elections.

## Repeat at cd7bf27

A second model, which had also written none of the code, repeated the check on a clean clone, after the
changes to the event loop, the WAL, failover and handoffs. Each scenario ran once, at a machine load of
30 to 85. No run oversold, lost an acknowledged write, changed an outcome, leaked a unit, gave a false
`sold_out` or panicked, in 313,000 orders.

| Scenario | Result |
| --- | --- |
| Kill; pause for 60 s; resume | Longest waits on ordinary pools 0.10, 0.40 and 0.55 s. 64 tries got `overloaded` after the resume |
| Rolling restarts | No `503`. Longest wait 0.30 s on ordinary pools, 1.6 s on sold-out ones |
| Every other fault scenario under "What held" | Passed. 1,206 waiting orders were answered 1.4 s after the 60 s cut |
| New, two runs: releases, holds and 1,854 adjustments on four sold-out pools, during 12 cuts each, with wipes, pauses and site kills | Correct, with no `503` from 2 s after each heal. The checker detected a limit changed by −1 and by +2 |
| 1,179 `curl` checks, the README's six, a secured cluster, `escrowd demo` from the archive and from `go install` | All as documented |

Overload ran four times for each request form, with three nodes on one core at a machine load of 9 to 24.
Every audit balanced. With single requests the generator ran out of connections, and sent less than
three times the peak. Their peak itself varied from 8,700 to 17,100 a second.

| Three times the closed-loop peak | Single requests | Batches of 100 |
| --- | --- | --- |
| Goodput in the first 3 s, of the peak | 49, 73, 38, 70% | 33, 43, 42, 13% |
| Goodput in the next 12 s | 66, 104, 90, 96% | 78, 120, 91, 95% |
| Wait for the `503`: p50, worst p99 | 1.2–2.0 s, 3.4 s | 17–47 ms, 0.85 s |

So one run of each form missed 80% of the peak, and the documented "up to 2 s" for a `503` was only its
median. In one run, nodes suspected each other at the onset, and about 1,900 requests failed with another
error than `overloaded`; the one recorded was `home_unreachable`.

### Checks that were changed

The same model reviewed each change that made a test or a checker accept more.

| Change | Verdict |
| --- | --- |
| `held` may exceed a shard's `allocated` (baec942) | Justified, but **looser than needed**: nothing bounds `held` until it must reach 0 at the end. A pool's `held` ≤ `allocated` + the units of open handoffs passed 200 seeds. Without the last term it fails at seed 33, so an audit's `held` can exceed `allocated`; the pool status clamps it |
| `pool_not_found` counts as undecided during a deletion | Justified, but **looser than needed**: the deletion of any pool excuses it, not only that of the call's pool |
| A shard serves only while it has a leadership | Justified for two voters, but **looser than needed**: the outage check also skips a shard that has a quorum and fails to elect |
| The other four [simulator checks](simulator-findings.md#checks-that-were-wrong) | Justified, and as strict as the promises |
| The slow shard's backlog (a6e9808) | As strict: the count is still exact, and `TestFewSlowCallsSetNoLimit` covers the old input |
| The nil account, and `barrier_ignores_predecessors` moved to Spin (8aa67ab) | Justified. The guard is unreachable while `maxPublicationDelay` ≥ `lease.Duration`, so no Go test covers it |
| The sweep of the confirm's offset (8868fa4) | As strict: same range and assertions |
| Fewer hedges, `--by-shard` and the retry limit (6db11b1, 925fd9e) | They hide no wait, which still runs from the scheduled arrival. They do lighten the load, so the figures for a heal assume clients that limit their retries |

The three loose checks have since been tightened, and two further models checked the result.

## On separate machines

A third model wrote a harness for 12 one-core servers in three sites, with TLS and 600 orders a second. Its 15
faults include power loss of a machine, a site and every machine, a replaced machine, cuts between and inside
sites, a lossy network and wall-clock jumps. It finds each fault's interval from heartbeats, and detected all nine
defects planted in a record.

The power losses keep `O_DIRECT` writes, so they cannot show a missing sync. A build that writes through the page
cache passed three power losses of every machine, and the same build without `fdatasync` lost 5,960
acknowledged outcomes, as it should.

| Commit | Orders | Safety | Time limits |
| --- | --- | --- | --- |
| 6509fcb, separate machines | 330,438 in the main run | Held | A site that was paused for 20 s [never came back](scale-runs.md#a-paused-site-never-came-back) |
| 23525b9, one machine | 392,550 | Held | Held, also through the Go client and across gateways |
| 23525b9, separate machines | 449,887 | Held | Held in all 15 faults. The paused site recovered for one client, and took 24 s for another |
| b503f48, one machine | 258,008 | Held | Held |
| b503f48, separate machines | 415,127 | Held | **Two misses.** That second client took 13.8 s, against the 10 s of the requirements. After a power loss of every machine, four requests got `503` up to 2.17 s after the restart |
| 3a1faec, one machine | 256,966, and 424,000 in new scenarios | Held | Held, but one new scenario failed through its own fault |
| 3a1faec, separate machines | 602,092 | Held | Held. The paused site's backlog took 5.2 and 6.7 s. No try sent later than 0.9 s after a fault's end got a `503` |
| c87a433, one machine | 528,195 | Held | Held |
| c87a433, separate machines | 448,566 | No wrong answer | Held in the 15 faults, the power losses and one pause. **The pause with the second client failed**: [its backlog was never answered](connection-storms.md#a-run-that-did-not-recover) |

[connection-storms.md](connection-storms.md) has the fixes after b503f48. The new scenarios killed nodes during
checkpoints, and ran TLS with limits of 256 and 1,024 open files. Without keep-alive, 1,200 orders a second exceeded three nodes'
handshake rate, and waited up to 15 s.

The checkpoint scenario first reported three missing checkpoints, although the files showed them. It counted file creations, and
a node reuses the temporary file that a kill has left. The corrected scenario counts opens. A further model confirmed the diagnosis,
found it as strict, and ran it once: it passed with 15 kills and 278,675 orders.

## New harnesses

The harnesses above were kept outside the repository, and were lost with their machine. Two further models each wrote a new one from the promises. A third
reviewed both, tightened four checks, and ran them at 597b76f. They detected all 41 planted defects there. One, a single unit withheld from a pool of 100, had
escaped the `sold_out` rule in an earlier run, though not the audit.

| Commit | Scenarios | Result |
| --- | --- | --- |
| 5fe17e8, one machine | 15 | No wrong answer. **Five missed their time limits**: [restarts stalled sold-out pools](restarts-of-sold-out-pools.md). No earlier check had found that |
| a1b2ffc, one machine | 15 | Passed, but the simulator and a review rejected that fix |
| 03cf04f, one machine | The six with restarts | **The rolling restart failed.** A release took 4.1 s, and a buyer was refused while a hold's expiry was over 2 s late |
| 597b76f, one machine | 15, with 867,838 orders | Passed |
| 597b76f, 13 machines | 16 faults, three power losses of every server, and two site pauses, with 333,966 orders | Passed |

On the 13 machines, the longest waits at a failover were 0.60 s on ordinary pools, and 0.77 s for a buyer and 2.2 s for a release on sold-out ones. No try sent
more than 0.6 s after a fault's end got a `503`. The paused site's backlog took 5.2 s, and 5.8 s with 4,000 connections per node.

On one machine, the site pause first failed twice through its own client, which shared the nodes' CPUs: it saw 2.9 s where a separate process saw 116 ms. The client
now has its own CPUs, which a model that reviewed it found justified.

## The harness in the repository

Those harnesses were lost too, and the last ones omitted membership changes and operator mistakes, where the oversell of 0bc6e99 was.
`tests/promisecheck/` replaces them. A model wrote it from the manual and the recovery design, and read server code only to diagnose failures.

| Decision | Reason |
| --- | --- |
| Lower and upper bounds over time, not a linearizability search | A record has up to 50,000 calls, often a third of them undecided. Bounds accept some wrong histories near the limit, so the read-back buys all remaining units and then one more. A limit that is wrong by 1 in either direction then fails |
| Two kinds of cluster | Only `escrowd dev` cuts links. Only `init` and `serve` give membership changes, reboots, TLS and a second binary |
| Progress is probed, not slept for | After a heal the script continues once all open requests and new ids through every node are decided. Sleeping 10 s each time would not fit CI |
| Retries of a probe stay on its node | A client that fails over hides one node's stale route |

### On 0bc6e99

| Scenario | Result |
| --- | --- |
| `former-voters-stale`, `former-voters-restored` | 650 and 643 of 600 sold |
| `site-restored` | 901 of 900 sold |
| `former-voters-wiped` | The three current replicas were emptied, and the shard stalled |
| `restart-with-dead-voter`, `partial-site-restart`, `dead-voter-returns`, `site-unmounted` | Still `503` after 10 s |

The ordinary load also found the missing `Idempotent-Replayed` on a refused confirm.

### On the new recovery rules

No run gave a wrong response. These stopped sales:

| Finding | Found by | Cause |
| --- | --- | --- |
| Intact disks lost their proof at the second restart after a membership change | `random-single-site`, 1 seed of 12; then `restarts-after-drain`, 3 of 3 | Replay left an old run table marked as unsaved, and the next WAL record stored it |
| A node exited when started right after a kill | 6 of 42 random runs | The watermark's lock was on the mapped descriptor, which outlived the process |
| One dead node stalled a shard of another, rebooted site | `upgrade-dead-voter`; then `site-reboot-with-dead-remote-node` | With two sites it was the only remote witness |
| A kill stalled shards whose status listed three running voters | `dead-node-replaced` | The status hid a joint membership. The new voter now reports it as a problem, and the scenario waits for that to end |

After the fixes, 25 of 26 scenarios passed at 4eee7a9. `upgrade-dead-voter` expected progress without an operator, but that start has no watermark and a
node is down, for which the changelog prescribes a vouch. **The scenario was changed** to require `can_vouch`, one successful vouch, and then progress.
At 36eb5fe it passed, as did 15 further random runs with 376,156 calls. The machine's load was about 50 to 70 on 32 cores. Their longest waits, which include the
client's backoff of up to 0.4 s, were 1.5 to 2.2 s, so they neither confirm nor refute the documented 2 s.

The first run failed progress everywhere, probably through its own fault: six clusters shared a client with four threads, which hedged every 500 ms without
limit. The delay now doubles with each open attempt, and the default is 60 orders a second instead of 100, with one cluster for each four cores.

## Carts, sales, the feed and growth

A further model, which had written none of the product, listed the promises about these features from the manual and extended the harness.
It read server code only to choose failpoints and to diagnose failures.

| Decision | Reason |
| --- | --- |
| The new calls are in every scenario's load, as a second stream of orders | Every existing fault then applies to them, and the first stream keeps its rate. CI gains only one scenario |
| A cart is checked as one grant for each item | Oversell, `sold_out`, durability and the audit apply unchanged. A partial cart fails an audit, and a refused one that keeps units makes a `sold_out` false |
| The feed is compared exactly, not with bounds | The read-back decides every write, so each change must have one event, and each event one request |
| Responses that end after the start of their pool's deletion count as undecided, except `sold_out` | The manual lets each shard forget the pool's ids at its own time |
| An outcome after `503 overloaded` is counted, and is no violation | The manual promises only "not decided, or not known to be". None of 49,936 such ids, in three runs, had one |

### Can it fail?

The unit tests plant 99 new defects in correct records, and each is reported. Real clusters also ran with one failpoint each:

| Failpoint | Result |
| --- | --- |
| `extension_not_applied`, `cancel_ignores_condition`, `cursor_skips_rest_of_cart`, `rights_arrive_without_sale`, `waiter_outlives_close`, `cart_release_intent_not_saved`, `compaction_drops_existing_pool` | Detected by the first run of `restarts` |
| `cart_dropped_with_its_first_pool` | **Missed at first**: the deleted pools' names sorted last in every cart. Detected since they sort between the others |
| `sold_out_before_opening` | **Missed at first.** Detected since `sale-during-cut` requests 2 units of a closed pool of 1 |
| `read_ignores_map_version` | **Missed at first**: all nodes shared one file. `outdated-configuration` detects it, and `map_version_not_saved` |
| `deleted_pool_is_leased` | Detected in one run of three |
| `cart_retains_out_of_order`, `broadcast_ignores_map_version`, `misrouted_id_executed`, `added_shard_skips_registrars`, `sale_call_stamped_by_wall_clock` | **Not detected**, in one or two runs each. They rely on their own tests |

### Findings

| Finding | Frequency | Cause |
| --- | --- | --- |
| A restarted node logged that its shard was halted with lost data, and then served normally | 3 of 18 runs of `restarts --rate 150`; 0 of 18 after 4ccca4d | A witness's position was newer than the voters' earlier responses. No client could see it. It was noticed in the log of a failpoint run, and the check now reads the logs |
| Overlapping attempts of one close each got `200` without `Idempotent-Replayed`. The effect was right | Once by chance; then in both runs of `sale-during-cut`, which passed after f819b88 | Several shards can each take the call before they learn of the others |
| A cart's `404 pool_not_found` lacked `pool`. The pool had been deleted | One call in `random-cuts` | Probably a resent request, for which the shard repeats only the code of its rejection |

Two first failures were the harness's own. A grant without `items` has one implicit release id, with or without `pool`. And the confirm of a
cancelled hold gets `409 cancelled`, as in 8ae7aad, which the checker took for a second outcome. **That check was changed**: the code now implies
no outcome on a confirm, but requires an earlier cancel request. The manual states it.

At daafbe4, 35 of 36 scenarios passed; the other had the third finding. They made 740,808 calls, with 3,618 granted and 4,601 sold-out carts,
6,653 extensions that won and 1,432 that lost to the expiry, 268 closes, 98 deletions and 135,553 events. Three clusters at a time took 5.2 minutes
at a machine load of 20 to 60 on 32 cores. The slowest shard recovered in 1.3 s. The longest wait, with backoff, was 2.2 s, in `upgrade-dead-voter`.

With five clusters at up to 2.5 times the rate and a load of 80, one recovery took 8.5 s. Its leaders had begun within 0.3 s, and the script itself
stalled for 9 s, so the client was probably starved.

## Not checked

`tests/promisecheck/` omits full disks, clock skew, carts of more than three items, logs of more than one segment, growth during a cut, replacement of the CA, streamed batches outside the Go client, and the loss of unsynced writes. It has not
run on separate machines. No check covers failed fsyncs on real disks; more than 25 nodes, where only the project's own checker has run; the dashboard, systemd and Docker.

## Two open failures

A model-labelled run at `9875c6f` passed 34 of 36 scenarios, with 742,385 calls. Neither failure has been rerun or fixed.

- **`overload` reported a false `sold_out`.** An id got `423` as its pool opened, and a replay 17 s later found a saved refusal. The check ignores single attempts that got `423`,
  so it judged only the replay's interval. The record passes if that interval starts at the `423`. A delayed copy of the request would explain it, and the API allows one. That copy is
  inferred, and was not seen. Either the check must allow it, or the product must prevent it.
- **`upgrade-moved-replicas`** found a transient halt in the log of the old build. The check should read only the lines after the upgrade.

## Repeat at 2620d529

A model-labelled check of the default build, by a model that wrote none of its code. The *final* runs used `be390f01`, whose Go files are those of `2620d529`.
The *first* used `aeafce4a`, whose product code differs by one unused argument. They shared 16 cores of a busy machine. No run found a wrong response.

| Promises | Check | First | Final |
| --- | --- | --- | --- |
| The [six guarantees](../docs/guarantees.md#promises), closes, expiry, the feed, versions, reserved ids, `settle --orders`, halts, the upgrade | `tests/promisecheck`, seed 1 | All 48 scenarios pass, with 1.58 million calls | The short set, the five disasters and two site reboots pass: 27 scenarios, 689,000 calls |
| The first five, also while shards lack a quorum | A separate checker, on 12 or more nodes and proxies | Three runs: 978,000 attempts, 281 faults. See below | One run: 495,000 attempts, 121 faults. See below |
| The seven faults that were reported against 0.6.0 | A script for each | 7 pass | 7 pass |
| Ids stay reserved for 10 minutes, with `event_retention = "1s"` | Grants and adjustments reuse 72 ids beside kills, wipes, reboots and cuts | 585 s and 59 faults: all 23,162 decisions are `422 id_conflict` | 80 s: so are all 3,116 |
| `open`, `closed_ancestor` and `423` follow a parent and a grandparent | Statuses, lists and grants beside kills, pauses and cuts | 9,452 right | 9,425 right |
| An unknown column creates nothing; an import survives kills | Seven bad files; 8,000 pools with `--ignore-column` | Pass | Pass |
| A bad file and `--dry-run` change nothing. A settlement keeps the higher version, operation ids and reserved ids | A site sells during a cut and is destroyed; with and without `--assume-sold` | Pass without; the other run had a wrong expected sum | Both pass |

The slowest shard recovered in 1.65 s. The README's curl session and demo work as shown. Its p99 of 5.4 ms was outdated, and is now 5.1.

**Every run of the separate checker failed on one or both of two [known issues](../docs/known-issues.md).** The release 0.6.0 fails alike, with 8 and 9 cases in 421,000 attempts.

- In 19 attempts, a call on an existing order of a serving shard got `503` while other shards had no quorum, in some until the end of a 19 s outage. The two orders that were traced fit a blocked handoff.
- 15 `sold_out` responses were true only because of holds that were over 2 s overdue. Those that the report lists came during an outage or within a second of its end.

**Checks that were changed.** The separate checker required `open` to ignore ancestors. It now requires every ancestor to be open, or else the named one to be closed and all below it open. It still detects its 31 planted defects.
`tests/promisecheck` wrote the settlement's file from completed calls only, so an order whose cancel had overtaken its pending grant lacked its `request`. It now includes pending calls, and the four scenarios that destroy disks pass with that.
A second model read both changes and found them as strict: the first checks each pool of the chain by the old rule, and the second changes the file but no rule.
The settlement script was wrong twice: it listed a pool as deleted that was not, which `settle` rightly refused, and it miscounted the surplus by one.

**Not checked here:** lost unsynced writes, clock skew, full disks and tokens' scopes; the brief's 200 servers and peak rate; the figures of `docs/performance.md`;
an id's reuse after the retention; the settlement of a recovery that 0.6.0 began; and the stream core. The four small scripts are not in the repository.
