# A review of the checks that were changed after a failure

A model that had written none of them asked of each change whether it hid a fault. [The promise check](promise-check-exemptions.md) has its own review. "Read" means that the verdict rests on the diff, and not on a run.

## They hid a fault

| Check, commit | What it hid | Now |
| --- | --- | --- |
| `TestAssumptionRestoreOfTheFirstSiteDuringACut`, deleted in `1a3bbdca` | A grown cluster's first site resumed on snapshots | Fixed in `49c4d977`. `TestRestoredFirstSiteWaitsForTheAddedSiteDuringACut` has the same steps, also requires the halt, and has a failpoint. The seeds reboot such a site too |
| `TestFaultSequences`, "known to fail": `isolate-2,reboot-0,restore-0,REBOOT-AND-WIPE-TWO` | A loss that was called undetectable, although a voter had heard of the commit | [Fixed](bug-poller-forgets-learned-commit.md), and a test |
| The same: `kill-0,wipe-1,REBOOT-AND-RESTORE-THREE` | A stall after the remedy, with no loss | **Open**: it still fails on layout `4`. `TestKnownBugRemedyMarksALaggingDiskBesideAnOldOne` and the README have it. No new attempt |
| `TestDrainedLeaderWaitsForTheFlushesOfItsSuccessor`, even disks in `463a4533` | An endless hand-over, which `557b9c01` fixed, and [a repeated election](#a-drain-on-erratic-disks) | The erratic disks are back, with the original seed and limit, beside the even ones. The second fault is **open** |
| The injector's reboot after a vouch, `2055a78d` | A loss that was called undetectable | Read. [Fixed](bug-reverted-move-after-a-vouch.md) where a witness responds. The injector omits the rest, also between machines with different ids, which only directed tests cover |

## Made stricter

| Check, commit | Verdict | Now |
| --- | --- | --- |
| `TestEveryRecordLogDamaged`, chosen voters in `913e5e87` | With the first two nodes, several of 24 seeds stall until the third repair. None loses a write. The runbook asks for a repair on each node, but no test did that | `TestRecordLogsAreRepairedInAnyOrder` needs all six orders to end without a vouch or a loss. It passed 48 seeds |
| The stall oracle: `cfc01c0b`, `c3f80dd3`, `3fd7d336`, `8a6969ea`, `16281404`, `809794a1`, `b392f233`, `49c4d977`, and its vouch after a heal | Nothing bounded their sum. Each was read, and mirrors a wait of the [guarantees](../docs/guarantees.md#when-a-shard-waits). `809794a1` also requires the refusal of a vouch for one log | `TestSeeds` [counts and bounds them](#excused-stalls) |
| Failpoints that lost their tests: `9e7d1376`, `49c4d977`, `e862743b` | A second rule had come to cover each scenario. Nothing showed any longer that the four tests can fail | `TestHaltWithdrawsAConfirmation` and `TestHaltedSiteConfirmsNoOtherSite` fail under `outdated_record_counted`, `TestRestoredSiteWithStaleWitnesses` under `unresponsive_witness_skipped`, and `TestSequenceWithAHaltedWitnessSiteLosesNothing` under `evidence_ignored` |

## They stay

| Check, commit | Verdict |
| --- | --- |
| Vouches in the remedy: `97ec1d17`, `4cc69552` | Read. They excuse real stalls, which have README rows and expected failures. Each is counted, and the one for outdated witnesses needs the status "have no record" |
| The permitted loss, `b2119234` | Read. A node that gets no report cannot know of a commit. `TestOracleClassifiesKnownSequences` pins the classes |
| `TestSequenceWithAPromotedSpareLosesNothing`, a `wait` in `4cc69552` | The sequence passes without it too, and the test keeps its failpoint |
| `TestKnownBugHaltAfterAFalseVouchOutlastsTheDivergedDisk`: `463a4533`, `cb87cf57` | Read. Both make an expected failure show more reliably |
| A higher `min_quantity`, `1fce28ef` | Read. [Fewer units after 250 ms](../docs/orders.md) are the documented result |
| `TestEachTokenOpensOneStreamPerNode`, another route in `97aea11d` | The original route had 104 or 105 handshakes in eight runs, against a limit of 110. A token has one background check at a time |
| A repeated status after 1 s, `e95a5efd` | Read. That age is promised, there is one repeat, and no write is repeated |
| `TestChoicesSellEverySeat`: `87fcaa68`, `74ef4fda` | Read. The p99 is a missed speed target. Every seat must still sell, and every wait is bounded |
| `TestReplicationCost`: `54e8b804`, `9d6afe2c`, `ec2ad5df` | Read. These are costs, and no promise |
| The watchdog, `4e3f3144` | Read. An infinite loop still fails, later |
| Property tests on one seed, `94c5b80b` | One run on random seeds, with 500 cases each instead of 100, passed in 15 packages |
| Fewer seeds: `70e1177d`, `b67de2dd` | The 24 order seeds from before the first pass. The long tests run the full sweeps of the second |
| Real-process tests that fail on a busy machine | Not rerun. Their limits were not changed |
| Thin checks | Unchanged. Porcupine ended unknown in 37 of 92 searches on a busy machine; the history checker sees those runs too. Order runs have only their own checker |

## Oracle changes since `121a5fa5`

All were read.

| Commit | Verdict |
| --- | --- |
| `19258334` | Stricter: it withdraws a part of the excuse of `b392f233`, and has a test |
| `b392f233`, `49c4d977` | Looser, by the waits that the [guarantees](../docs/guarantees.md#when-a-shard-waits) now state. The bound below includes them |
| `12e3ae89` | Stricter: a repeated settlement keeps the exact totals, where a sample had counted units in flight as allocated |
| `36f80042` | Stricter: totals are unknown only if a surviving ledger has the tombstone. The check of the counts beside it still skips a pool whose deletion was lost |
| `210d895b`, `e75f530b` | They only add checks |
| `99eb642c` | It exempts a node's recovery step from the check of a report's map version. That step reads no shard |
| `a2d59892`, `2f519a14`, `5efa7561` | Set-up only. No assertion changed |

## An expiry that only a read showed

Seed 72 of `TestLossSeeds` failed with "both confirmed and expired". A read had shown a hold's expiry, the site was lost, and a confirm got no response. The simulator's file had no reads, so the hold got its TTL again,
as the [guarantees](../docs/guarantees.md) state for an expiry that no response in the file shows. The file now has that read's body, which the runbook permits (`addReadExpiries`), and the settlement keeps the expiry.
No assertion, seed or limit changed. A second model traced the seed independently, and agreed with the change.

## Excused stalls

Seeds 1 to 600 all passed. At the end of their outages, 1,130 shards had an intact, available majority, and the oracle let 169 of them wait, in 39 seeds. Each had to serve after the heal.
Eight seeds needed a vouch for that. `TestSeeds` now fails if more than 7% of the seeds have such a stall, or 2% such a vouch, plus four standard deviations.
That is 13 and 6 of 64 seeds, so CI notices only a tripling. A sweep of 1,000 permits 104 and 38.

## A drain on erratic disks

With 0 to 500 ms per write on every disk, a drain needs two or three elections in 6 of 100 seeds, and the shard had no leader for 2.3 to 3.5 s in the four that were traced. With even disks it needs one in all 100.
The probable cause is that a candidate derives its timeout from its own last two flushes, which say little about the voter's next ones. Taking the last flush instead of the shorter one left 4 of 100, and was dropped.
A timeout for the worst flush would delay every failover after one stall. [A later fix](bug-drain-on-erratic-disks.md) takes the second longest of eight.

## Figures of the previous release before a settlement

CI failed once in `settlement-during-upgrade`: two lists had a complete status with `limit` 5, where 6 to 12 was expected. One went directly to `iad-2`, the one surviving node that still ran `121a5fa5`, and one through a proxy, while other pools showed quarantined units.
That is the release's [own bug](bug-complete-before-settlement.md), which this build cannot have, since it completes no status beside a frozen shard. It shows only if a pool with a lost write quarantines nothing, so the test had passed by chance.
The record was deleted with the test's directory, so the lost write was inferred, and not traced.

The checker now skips the figures of a complete status from a destruction until 1 s after its settlement, if its node then ran the previous release, or a proxy or client selected the node.
The first version exempted every node of a mixed cluster. A second model agreed with the diagnosis, by reading, and asked for this narrower rule.
The other disaster scenarios keep the whole check. `TestOnlyThePreviousBuildMayHaveWrongFiguresBeforeASettlement` holds each bound.

## Three checks after the loop's pacing and the pings of witnesses

| Test | Failure | Replacement |
| --- | --- | --- |
| `TestLeadershipLeavesSlowNode`, three nodes | The p99 beside a slow node was 1.59 times the healthy one, against a limit of 1.5. Both had improved: over 12 seeds, from 10.1 and 8.2 ms to 7.1 and 4.9 | An increase of at most 4 ms. The ratio had permitted 4.1 |
| `TestReplicationCost` | An idle shard sent 74.8 packets a second, against 59. Its 4 s contained one round of [pings](witness-retirement.md), which come every 7.5 s | The same limits without pings. `TestWitnessPingCost` permits those 10.7 packets and wakeups a second. **This cost is new**, and about a sixth of an idle shard's |
| `TestDivergentConfigurationAddsNoShard` | A deletion finished before its repeat, which had no key and so got the documented `404`. `443e1dfa` fails likewise in 1 of 24 seeds | The deletion has a key |

A second model reviewed these (model-labelled), and accepted all three:

- The deletion's test is as strict, and still fails under `divergent_map_registered`.
- The idle cost is a raised budget, and no equal replacement. It is bounded: with pings three times as frequent, `TestWitnessPingCost` fails at 84.9 packets a second against 56.1 without. No test bounds the sum under write load.
- The slow node's limit is lower in milliseconds, 9.2 against the earlier 12.3, but its ratio rose from 1.5 to about 1.8. The worst of the 24 cases adds 3.0 ms. This one was read and run, but not mutated.

## A hold in the grace period of a slow recovery

CI failed once in `upgrade-dead-voter`: a hold was still held 2.17 s after it was due. Its shard had recovered 1.65 s after the start, because a poll gives a dead witness a second.
A new leader then expires nothing for 0.75 s, as the manual says, and the load's holds last from 1 ms. The check allowed 2 s from the heal for both together, so it contradicted the manual whenever a leader was elected over 1.25 s after the heal.
The record was deleted with the test's directory, so this cause is inferred: it needs a TTL of at most 0.23 s, and many of the load's holds have 0.2 s.

On two cores each, 12 more runs had recoveries of 1.68 to 2.03 s and delays of 0.68 to 2.07 s. Those count from the processes' start, and the enforced 2 s from when they listen.
Eight runs of `443e1dfa` had 1.76 to 2.11 s and 0.49 to 1.92 s. They failed the unrelated check of grant versions, and three had machine stalls. So the slow recovery is not new, but only this build has shown a delay above 2 s, twice.

The check now also permits the 0.75 s after the measured first grant of a shard that can be the hold's home. That grant is still due within 2 s.
A model-labelled review agreed that the old rule was wrong, and asked for the match of shards. **The new rule still permits more than the manual, by at most 0.75 s:** the period starts at that grant and not at the election,
it does not require an election, and an id that names no shard takes any that is possible. A shorter wait for a dead witness would make the exemption needless.
