# Merging the features into the released line

## Problem

Two lines left `35de010`. The release, `ac715e8`, gained 260 commits of fixes. `57ca07e` gained [the features](unreleased-features.md), a package split and many renames.
Both changed the logic of 259 declarations. `git merge` had nothing to do, since `57ca07e` is an ancestor whose tree the next commit had reverted.

## Options

| Procedure | Conflicts outside generated files | Drawback |
| --- | --- | --- |
| One cherry-pick | 487 | Every recovery fix must move into the split packages |
| Renames and moves first | 459 | Few conflicts were only renames |
| Rebase the fixes onto the features | About 600, with generated files | 105 commits conflict |
| Prefer the features' side | None | It loses 298 names, the saved refusals among them |
| **Keep the release's replication and storage** | **367** | It needs an adapter, and gives up the split |

Recovery has the rules whose loss oversells, so we left it in place. A prototype adapter of about 100 lines had passed the features' 27 simulator tests, and 165 of the 177 tests of `shard`.

## Procedure

1. Save a data directory of format 5 with the release.
2. Cherry-pick `57ca07e`. Restore `internal/replication` and `internal/storage`, and take only `recordlog`, compaction, growth and background reads from the features.
3. Commit the markers. Resolve the protocol and the ledger first, and the other packages in parallel, with the features' structure and the release's rules.
4. Read the release's whole diff of each package. A fix in a file that the features deleted has no marker, and neither has a new operation that lacks a fix.

## Conflicts that git does not show

Models found these before the merge, by reading or with the prototype.

| | Conflict | Resolution | Tests |
| --- | --- | --- | --- |
| 1 | Both lines used the same field indexes, operation numbers and versions | The release's win. Disk format 6, cluster version 8 | `TestStoredDirectoriesOpen`, `TestLoadedDirectoriesReplayEveryResponse`, `TestReleasedFieldsAndNumbersAreUnchanged` |
| 2 | Opening a record log deleted its quarantined copies | Quarantine and repair cover segments | `TestStoreKeepsFilesThatOnlyShareItsPrefix`, `TestEveryCompactedRecordLogDamaged` |
| 3 | A larger watermark file moved the birth time that reveals a copy | Added shards have their own files | `TestWatermarkOfAnAddedShardProvesItsDisk`, `TestWatermarksHaltARestoredAddedShard` |
| 4 | Growth overran the marks, and shifted the witnesses' slots | Existing slots are fixed | `TestWitnessWatermarksOfALaterSiteSurviveGrowth`, `TestGrownClusterServesAfterAPowerLoss` |
| 5 | A fork inside a compacted gap was invisible | Compaction keeps digests | `TestCompactionKeepsHistoriesDistinct` |
| 6 | One digest in 256 looked like a header, and stopped the feed | Scans skip digests | `TestScanReturnsEveryWriteAndNoDigest` |
| 7 | Refusals of carts and extensions were not saved | They are, and survive compaction | `TestRefusalOfACartIsSavedForItsItems`, `TestRefusedExtensionClosesItsIDToCarts`, `TestHeaderlessRefusalsHaveNoEventsAndOutliveTheirPool` |
| 8 | Two priority orders could deadlock carts | [One order](one-priority-order.md) | `TestStarvedCartsDoNotDeadlock`, `TestNoCartStarvesDuringCut` |
| 9 | A deletion frees ids, so `grant_not_found` proved nothing | The client [masks it again](bug-masked-final-refusal.md) | `TestRefusalAfterAnUndecidedAttemptIsUnknownUnlessPermanent` |
| 10 | `423` is not saved | Client and checkers treat it as undecided | The same, and a test that was reversed when [such copies were rejected](bug-copy-applies-after-423.md) |
| 11 | The fix for clock jumps ignored extensions | [Shard time](shard-time.md) | `TestBlockedExtensionIsJudgedByItsArrival`, `TestHoldsKeepTheirTTLAcrossFailoversRestartsAndClockJumps` |
| 12 | A cart's item forgot its detached handoff | Its intent saves it | `TestCountOnlyHandoffOfACartItemSurvivesFailover`, `TestReturnedItemFreesTheSlotOfItsPool` |
| 13 | Floors, purges and polls each knew one line's state | They cover both | `TestFloorSumKeepsEveryField`, `TestDeletionRemovesDetachedHandoffs`, `TestNoticesLeaveATombstoneUnchanged`, `TestSpareCountPollIncludesAnAddedSite` |
| 14 | The record of a bootstrap blocked added shards | It blocks only initial ones | `TestRecordedBootstrapCreatesOnlyAddedShards`, `TestAddedShardsTakeTheHostLabelOfOneMachine` |
| 15 | The client sent an empty cursor, which is `400` | It omits it | `TestFirstPagesAreReadWithoutACursor` |
| 16 | The limit on holds checked one pool | It checks every item | `TestEveryItemOfACartNeedsRoomForAHold`, `TestSweepRemovesCartsAndOlderRowsOfDeletedPools` |
| 17 | The feed and filtered lists were unbounded | Both have [slots](list-limits.md) | `TestWaitingLongPollsExcludeNeitherWritersNorOtherReaders`, `TestBurstOfDistinctFiltersIsBounded` |
| 18 | Readiness, client shedding, repeats, probes and the token check were fixed twice | The release's fixes stay | No new test. Those of both lines remain |
| 19 | The features deleted the pacer's load meter, and did not preload refusals | Restored; preloaded | `TestReadCPUSecondsParsesProcStat`, `TestPacedNodeSharesOneFlushAmongItsReplicas`, `TestSavedRefusalIsReadInTheBackground` |

## Omitted

This code is only in `57ca07e`. Its figures predate the second synced write of each flush.

| Mechanism | Gain | Why not |
| --- | --- | --- |
| [Deferred third copy](third-copy.md) | 8 to 15% of the CPU, and no lower p99 | A vouch after two dead machines would lose up to 0.5 s more. A version with a lag of 10 ms was added later |
| [Idle shards](replication-cost.md) | 8 packets a second instead of 40 | Witness reports and the canary need ticks, and a failover takes 0.8 s |
| [`io_uring`](frozen-file-systems.md) | Perhaps a quarter of the CPU | It did not repeat an interrupted write or order `wal.bounds`, and Docker denies it |
| [Small batches wait for the commit](flush-pacing.md) | None over the pacer, with two followers | The pacer has the release's fixes |
| [Background index inserts](throughput.md) | Within noise | Complexity |
| [Packages `raftnode`, `recovery`, `group` and `wal`](replication-packages.md) | Unit tests of recovery | It should be redone alone, with identical simulator traces |

We had planned to omit the two election rules for [saturated hosts](saturated-hosts.md) too. The features' tests of saturation failed on the merged code, and both rules were ported.

## Cost

`escrowd bench workloads/onsale-15.json --summary`, in three alternating runs on one idle 32-core machine. Waits are in ms. The ranges overlap in every row.

| | `ac715e8` | Merged |
| --- | --- | --- |
| Ordinary p50 | 3.50, 3.28, 3.29 | 3.38, 3.31, 3.46 |
| Ordinary p99 | 6.40, 6.56, 6.66 | 6.91, 6.24, 6.75 |
| Hot p99 | 7.23, 7.55, 6.78 | 7.58, 6.97, 7.29 |
| Refusal p99 | 7.71, 9.09, 9.09 | 9.15, 8.10, 9.34 |
| CPU per response, µs | 900, 870, 850 | 906, 887, 873 |

## Was anything lost?

A script listed every test, failpoint, model variant and added function that occurs less often than in either parent. It cannot see a changed condition.
Both lines' journal entries exist.

| Missing failpoints and model variants | Reason |
| --- | --- |
| `mint_outside_origin`, as both; `answerer_ignores_pollers_membership`; `poll_answered_before_fsync` | Renamed to `limit_increased_outside_origin`, `responder_ignores_pollers_membership` and `poll_response_before_fsync` |
| One of the two sites of `late_duplicate_takes_effect` | The one in `admitCall` covers both |
| `bug_campaign_in_older_membership` | The release had removed it, since a fix left it without a counterexample |

One test had gone without a reason, `TestReadCPUSecondsParsesProcStat`, and is restored. We paired the others with today's tests by the similarity of their bodies.

| Missing tests | Reason |
| --- | --- |
| About 35 whose names had words such as answer, silent, founder, pin, buyer or host, or one line's replacement for them | Renamed. One of the two names remains |
| Six of a pool's width and its hints, such as `TestWidthHalvesAfterSurge` and `TestExpiredHintsAreDeleted`; `TestSelectShard` | `57ca07e` replaced widths by [`spread` and `load`](active-shards.md) |
| Fourteen of the deletion fence, and of abandoned or repeated deletions | Replaced by those of the [deletion key](bug-delayed-deletion.md) |
| The `TestKnownBug` tests of decoded slashes, mixed encodings, the record log's growth, a hidden oversell (two), a fast wall clock and HTTP/1.0 | Fixed, and now ordinary tests |
| Two more of HTTP/1.0 exports | Such an export is refused: `TestHTTP10ExportIsRefused` |
| Nine `TestKnownBug` tests of rollbacks, a second bootstrap, a hidden suspend and a `TTL` of 0 | Renamed to `TestAssumption`, with the same bodies |
| `TestKnownBugCreationOfADeletedPoolIsUndecidedAfterAFailover` | A row of conflict 9's test |
| `TestPoolStaysFirstAfterItsRush`, `TestLargeClusterIsScannedRarelyAndRankedByRecentSales`, `TestEarlyAttemptsPrepareRoutingAndRights`, `TestDeletedPoolHasNoEventsBeforeItIsCompacted` | The behavior changed on purpose, and each has a successor |
| Two of WAL seals, two of drained witnesses, `TestRejectedAdjustmentLeavesItsIDUnused`, `TestAuditOfAnotherPoolIsNotTakenForAStatus` | The release had already replaced them |
| Three of the third copy, four of idle shards, two of small batches, two of `io_uring`, one of index inserts | Omitted with their mechanisms. `TestBlockedSubmissionStopsNoOtherGoroutine` covers a blocked write |
| Eight of `raftnode`, and `TestTimeoutsThatBreakARelationAreRejected` | Omitted with the split. No unit test now states what we assume of the Raft library |
| Three of package `recovery` | Site tests cover their cases. Its other five moved to `poll_test.go` |

A model went through the names of the other missing product functions. Nearly all belong to the split, the omitted mechanisms, the fence or the former priority order, and the rest were renamed.

## Review

These findings are model-labelled, by a model that wrote none of the merge. Each fault was reproduced before its fix.

| Fault | Fix | Test |
| --- | --- | --- |
| Only the command enforced conflict 14, so its delayed request created the initial shards again on unmounted directories | The request says `added_only`, and every node obeys it | `TestDelayedRequestOfARecordedBootstrapCreatesNoInitialShard` |
| A new leader skipped a freed pool's events, and the deposed one then hid `purged` | A page that passes a deletion waits for a commit | `TestDeposedLeaderHidesNoPurgedEvent` |
| A cart wrote events of a deleted pool after the purge record, and they vanished without `purged` | It writes none | `TestCartHasNoEventInAPoolAfterItsDeletion` |
| A long poll returned events after its token's revocation | The token is checked again | `TestTokenRevokedDuringALongPollGetsNoEvents` |
| An import refused an existing pool with a reserved name | Only new rows are checked | `TestReservedNameIsInvalidOnlyInANewRow` |
| An ignored column with `JST`, `-05:00` or `10am` opened a sale at another time | More forms are refused. It remains a heuristic | `TestIgnoredColumnCannotOpenASaleEarly` |

Four checks had become looser than necessary, and were narrowed. They accepted `cancelled` for a granted id after any undecided write, `purged` before the deletion,
and a close's first `404` after the creation, and never replayed a hold whose expiry was due.
The retention's test failed for seven of eight mutations. `TestRestartJustAfterADeletionKeepsItsRetention` covers the eighth, and `TestMachineLoadReachesThePacer` conflict 19.

On real processes, the runbook's repair restored three damaged, compacted logs, with all 5,500 responses and the feed unchanged.
The commands and proxy of `ac715e8` showed no break that the changelog lacks.
Under the header `name,limit,notes`, the row `stadium,60,000` is valid CSV, and still imports 60.
