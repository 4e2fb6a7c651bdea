package main

import "slices"

const (
	catalogPath = "tests/failpointcheck/catalog.go"
	// seedsTest suits only what many seeds find, because any change to the code changes what each seed does.
	seedsTest = "TestSeeds"
	// streamSimulator runs the protocol of spec/streams.md.
	streamSimulator = "testing/sim:streams"
)

// entry assigns a failpoint or a rare path to a top-level test. A name may have several entries.
type entry struct {
	name string
	// packagePath is relative to the directory internal. Build tags may follow it, after a colon.
	packagePath string
	test        string
}

type catalog struct{ failpoints, rarePaths []entry }

func (all catalog) listEntries() []entry { return slices.Concat(all.failpoints, all.rarePaths) }

// failpoints lists each argument of failpoint.IsEnabled, with a test that must fail when it is enabled.
var failpoints = []entry{
	// Lost commits (spec/settlement.md)
	{"fence_ignores_handoffs", "testing/sim", "TestSettlementCountsHandoffs"},
	{"fence_keeps_counted_decreases", "testing/sim", "TestInheritedDecreaseCountsOnce"},
	{"frozen_origin_leases", "testing/sim", "TestSiteThatWasCutOffIsRecoveredAndSettled"},
	{"inherited_id_decided", "testing/sim", "TestSiteThatWasCutOffIsRecoveredAndSettled"},
	{"settlement_keeps_count", "testing/sim", "TestSiteThatWasCutOffIsRecoveredAndSettled"},
	{"retired_envelope_accepted", "testing/sim", "TestLateEnvelopesOfRetiredIncarnationsAreDropped"},
	{"vouch_counts_empty_disk", "testing/sim", "TestTwoDestroyedMachinesAreRecoveredFromTheSurvivor"},

	// Conservation and ids (spec/conservation.md)
	{"announce_before_commit", "testing/sim", seedsTest},
	{"response_before_commit", "testing/sim", seedsTest},
	{"duplicate_transfer_credited", "testing/sim", seedsTest},
	{"id_has_two_home_shards", "testing/sim", seedsTest},
	{"release_applied_twice", "testing/sim", seedsTest},
	{"held_counted_twice", "testing/sim", seedsTest},
	{"late_duplicate_takes_effect", "testing/sim", "TestLateCopyOfRejectedCallHasNoEffect"},
	{"missing_fsync", "testing/sim", seedsTest},
	{"checkpoint_before_records_sync", "testing/sim", seedsTest},

	// Off-site copies (spec/off-site-copy.md)
	{"copy_acknowledged_without_sync", "testing/sim", "TestRemoteConfirmWaitsOneRoundTrip"},
	{"remote_replay_not_deferred", "testing/sim", "TestRemoteWriteDuringCut"},
	{"copy_holder_not_recorded", "testing/sim", "TestRecoveryNeedsConsentWithoutLatestCopy"},

	// The event feed and compaction
	{"cursor_skips_rest_of_cart", "testing/sim", seedsTest},
	{"compaction_drops_existing_pool", "testing/sim", seedsTest},
	{"compaction_drops_existing_pool", "testing/sim", "TestDeletionFreesOnlyItsOwnRecords"},
	{"cart_dropped_with_its_first_pool", "testing/sim", "TestCartOutlivesOneOfItsPools"},

	// Parents (spec/orders.md)
	{"waiter_ignores_new_parent", "testing/sim", "TestShardWithoutRightsLearnsTheParentBeforeItSells"},

	// Opening and closing (spec/opening.md)
	{"rights_arrive_without_sale", "testing/sim", "TestScheduledPoolOpensOnBothSidesOfASplit"},
	{"rights_arrive_without_sale", "testing/sim", seedsTest},
	{"sold_out_before_opening", "testing/sim", "TestScheduledPoolRefusesNobodyForGood"},
	{"sale_call_stamped_by_wall_clock", "testing/sim", "TestClosedPoolKeepsItsGrantsAndDoesNotResell"},
	{"waiter_outlives_close", "testing/sim", "TestCloseRejectsWaitingRequests"},

	// The bound (spec/sold-out.md)
	{"bound_without_origin", "testing/sim", seedsTest},
	{"origin_leases_before_creation", "testing/sim", seedsTest},
	{"limit_increased_outside_origin", "testing/sim", seedsTest},
	{"raise_ignores_floor", "testing/sim", seedsTest},
	{"release_ignores_floor", "testing/sim", seedsTest},
	{"match_leaves_units", "testing/sim", seedsTest},
	{"member_keeps_reported_count", "escrow/transfer", "TestCountsNeverExceedAllocatedUnits"},

	// Growth (spec/growth.md)
	{"added_shard_skips_registrars", "testing/sim", "TestAddedShardWaitsForEveryShard"},
	{"map_version_not_saved", "testing/sim", "TestGrowthAcrossASplitFailsNoRequest"},
	{"broadcast_ignores_map_version", "testing/sim", "TestOriginWithAnOldConfigurationFinishesNoDeletion"},
	{"deleted_pool_is_leased", "testing/sim", "TestPoolThatWasDeletedBeforeGrowthIsNotFound"},
	{"divergent_map_registered", "testing/sim", "TestDivergentConfigurationAddsNoShard"},
	{"misrouted_id_executed", "testing/sim", "TestWrongLayoutOfAnAddedSiteGivesNoIDASecondHome"},
	{"changes_without_leadership_proof", "testing/sim", "TestDeposedLeaderRenewsNoAge"},
	{"partial_page_renews_age", "server/poolview", "TestUnfinishedPagesDoNotRenewTheAge"},
	{"snapshot_keeps_old_rows", "server/poolview", "TestSnapshotDropsWhatAShardHasLost"},
	{"read_ignores_map_version", "server/poolview", "TestOldConfigurationMakesReadsIncomplete"},

	// Streams (spec/streams.md)
	{"floor_of_uncommitted_count", "escrow/floor", "TestNoFailoverLeavesTheCountBelowTheStableCount"},
	{"floor_ignores_returning", "escrow/floor", "TestFloorsAreTrueAndExactWithAllReports"},
	{"bound_without_origin", "escrow/floor", "TestFloorsAreTrueAndExactWithAllReports"},
	{"tenure_starts_at_election", "escrow/floor", "TestTenuresDoNotOverlap"},
	{"deposed_leader_renews_lease", "escrow/floor", "TestReceiptConfirmsOnlyArrivalsWithinTheTenure"},
	{"lease_without_drift_margin", "escrow/floor", "TestLeaseEndsFirstAtAHolderWithASlowClock"},
	{"member_ignores_lease_chain", "escrow/stream", "TestMemberWaitsForTheLeasesThatItsBrokerHasGranted"},
	{"ack_precedes_derived_floors", "escrow/stream", "TestBrokerAcknowledgesAfterItsMembers"},
	{"bound_outlives_its_floors", "escrow/stream", "TestBoundEndsWithTheLeaseOfAnotherSite"},
	{"stream_gap_ignored", "escrow/stream", "TestLeaseDoesNotOvertakeALostRecord"},
	{"leader_forgets_holders", "escrow/stream", "TestNewLeaderWaitsForTheHoldersOfItsPredecessor"},
	{"lease_before_holder_commit", "escrow/stream", "TestLeaseWaitsForTheCommitOfItsHolderRow"},
	{"totals_before_commit", streamSimulator, "TestUnitsLeaveOnlyAfterTheirDebitCommits"},
	{"return_ignores_floor", streamSimulator, "TestReleaseWaitsForAHolderBehindACut"},
	{"return_precedes_ack", streamSimulator, "TestReleaseWaitsForAHolderBehindACut"},
	{"floor_outlives_lease", streamSimulator, "TestSuspendedSiteDoesNotRefuseFromOldLeases"},
	{"bound_not_raised", streamSimulator, "TestReleaseRaisesTheBoundOfEveryShard"},
	{"match_lowers_count", streamSimulator, "TestSmallerCartDoesNotMatchTheReleaseOfALargerOne"},
	{"frozen_shard_has_floor", streamSimulator, "TestFrozenOriginProvesNoSellOutAfterALostRelease"},
	{"deleted_pool_is_reported", streamSimulator, "TestTotalsInFlightDoNotReachADeletedPool"},
	{"waiter_outlives_close", streamSimulator, "TestCloseRejectsWaitingRequests"},

	// Lease holders
	{"older_version_accepted", "escrow/lease", "TestOnlyTheNewestGrantForThisInputIsUsed"},
	{"recreated_input_accepts_old_lease", "escrow/lease", "TestOnlyTheNewestGrantForThisInputIsUsed"},
	{"lease_for_other_term_accepted", "escrow/lease", "TestOnlyTheNewestGrantForThisInputIsUsed"},
	{"lease_timed_from_receipt", "escrow/lease", "TestDelayedLeaseExpiresFirstAtAHolderWithASlowClock"},
	{"no_drift_margin", "escrow/lease", "TestDelayedLeaseExpiresFirstAtAHolderWithASlowClock"},
	{"deletion_frees_ids", "escrow/allocator", "TestIDOfADeletedOrderIsReservedForEveryKindOfRequest"},
	{"instant_lease_reused", "escrow/lease", "TestInstantLeaseRefusesOnlyEarlierRequests"},
	{"broker_acks_before_its_holders", "escrow/lease", "TestBrokerAcksAFloorAfterItsMembersHaveAckedNewBounds"},

	// Lease grantors
	{"derived_lease_outlives_input", "escrow/lease", "TestBoundExpiresWithItsFloors"},
	{"fallback_broker_leases_its_count", "escrow/lease", "TestFallbackBrokerLeasesAFloorOfZero"},
	{"new_holder_term_replaces_old", "escrow/lease", "TestGrantIsOutstandingUntilALaterOneIsAcked"},
	{"ack_ends_lease_of_later_term", "escrow/lease", "TestGrantIsOutstandingUntilALaterOneIsAcked"},
	{"ack_for_earlier_term_accepted", "escrow/lease", "TestGrantIsOutstandingUntilALaterOneIsAcked"},
	{"ack_ends_acknowledged_grant", "escrow/lease", "TestGrantIsOutstandingUntilALaterOneIsAcked"},
	{"lease_of_uncommitted_count", "escrow/lease", "TestFloorRisesAfterTheCommitAndFallsAtOnce"},
	{"lease_before_holder_commits", "escrow/lease", "TestGrantWaitsForTheHolderListAndForAConfirmation"},
	{"lease_without_new_commit", "escrow/allocator", "TestLeaderWithoutQuorumRenewsNoLease"},
	{"holders_not_inherited", "escrow/allocator", "TestLeaseBlocksReleasesAcrossTwoFailovers"},
	{"holders_not_inherited", "testing/sim", seedsTest},
	{"no_takeover_wait", "escrow/lease", "TestNewLeaderWaitsForConfirmedPredecessors"},
	{"flag_cleared_during_takeover", "escrow/lease", "TestNewLeaderWaitsForConfirmedPredecessors"},

	// Handoffs (spec/handoff.md)
	{"handoff_applied_twice", "escrow/allocator", "TestDuplicateHandoffGetsTheSavedDecision"},
	{"rejection_not_saved", "escrow/allocator", "TestDuplicateHandoffGetsTheSavedDecision"},
	{"handoff_lost_at_failover", "testing/sim", "TestHandoffTakesEffectOnceDespiteFault"},
	{"home_frees_units_too", "testing/sim", seedsTest},
	{"count_below_zero", "testing/sim", seedsTest},
	{"detached_units_stay_counted", "testing/sim", "TestHandoffInFlightEndsDuringCut"},
	{"settlement_frees_units_twice", "testing/sim", "TestHandoffInFlightEndsDuringCut"},

	// Checkout (spec/carts.md)
	{"own_claims_come_first", "testing/sim", "TestOneOfCompetingCartsWinsAtItsFirstAttempt"},
	{"cart_release_intent_not_saved", "testing/sim", "TestCancelOfACartIsFinishedAfterAFailover"},
	{"cancel_ignores_condition", "testing/sim", seedsTest},
	{"extension_not_applied", "testing/sim", seedsTest},

	// Recovery and membership (spec/recovery.md)
	{"poll_one_voter", "replication/shard", "TestRestoredVoterWaitsForUnresponsiveVoter"},
	{"poll_without_nonce", "replication/shard", "TestResponsesFromBeforeTheRestartAreIgnored"},
	{"poll_response_before_fsync", "replication/shard", "TestVoteRequestsAndPollResponsesWaitForTheFsync"},
	{"pending_voters_not_polled", "replication/shard", "TestPollWaitsForThePendingVoters"},
	{"responder_ignores_pollers_membership", "replication/shard", "TestPolledVoterIgnoresTheVotersThatThePollOmits"},
	{"lost_entries_keep_term", "replication/shard", "TestRestoredFollowerOfAnIdleShardCatchesUp"},
	{"recreated_shard_registered", "testing/sim", "TestRecordedIncarnationsHaltARecreatedSiteUntilItsDisksReturn"},
	{"route_keeps_highest_term", "testing/sim", "TestRecordedIncarnationsHaltARecreatedSiteUntilItsDisksReturn"},
	{"superseded_run_admitted", "replication/shard", "TestPausedProcessOfAReplacedMachineIsIgnored"},
	{"vote_not_spent", "replication/shard", "TestVoteOfTheAdoptedTermIsSpent"},
	{"vote_ignores_target", "replication/shard", "TestReplicaBehindItsTargetElectsNoShorterLog"},
	{"campaign_while_behind", "replication/shard", "TestReplicaBehindItsTargetElectsNoShorterLog"},
	{"vote_request_before_fsync", "replication/shard", "TestVoteRequestsAndPollResponsesWaitForTheFsync"},
	{"commit_before_leader_fsync", "replication/shard", "TestCommitWaitsForTheLeadersOwnFsync"},
	{"watermark_matches_old_disk", "replication/shard", "TestOldDiskDoesNotMatchTheWatermark"},
	{"watermark_before_catch_up", "replication/shard", "TestReplicaBehindItsTargetElectsNoShorterLog"},
	{"later_run_ignored", "replication/shard", "TestWatermarkOfAFormerMachineIsNoProof"},
	{"membership_without_runs", "replication/shard", "TestMembershipNamesTheRunsOfItsMembers"},
	{"evidence_ignored", "replication/shard", "TestWitnessesHaltARestoredShardAfterReboots"},
	{"recovery_without_witnesses", "replication/shard", "TestFormerVotersFormNoSecondGroup"},
	{"witnesses_not_awaited", "replication/shard", "TestRoundEndsOnlyWithTheRequiredResponses"},
	{"unresponsive_witness_skipped", "testing/sim", "TestRestoredWitnessesConfirmNothingWhileAnotherIsDown"},
	{"unresponsive_witness_skipped", "testing/sim", "TestRestoredFirstSiteWaitsForTheAddedSiteDuringACut"},
	{"standby_witness_gets_no_reports", "testing/sim", "TestDrainJustBeforeARestartLeavesEnoughRecords"},
	{"demotion_not_announced", "replication/shard", "TestLeaderAnnouncesTheCommitOfItsOwnDemotion"},
	{"vouch_ignores_move", "replication/shard", "TestVouchForAMovedDiskSkipsNoVoter"},
	{"vouch_ignores_move", "replication/shard", "TestVouchForMovedCopiesNeedsAWitness"},
	{"witness_not_retired", "testing/sim", "TestPowerLossDoesNotWaitForLongDeadNodes"},
	{"witness_not_readmitted", "testing/sim", "TestReadmittedWitnessCanHoldTheOnlyRecord"},
	{"isolated_leader_retires_witnesses", "testing/sim", "TestSnapshotsFromALongCutWaitForTheOtherSites"},
	{"responding_retired_witness_skipped", "replication/shard", "TestWipedInitialVoterDoesNotEchoTheVotersAsTheirWitness"},
	{"unresponsive_spare_skipped", "testing/sim", "TestRestoredFormerVotersWaitForTheirReplacements"},
	{"unresponsive_substitutes_skipped", "testing/sim", "TestWitnessesThatMissedTheirDrainConfirmNothing"},
	{"witness_poll_without_nonce", "replication/shard", "TestWitnessesHaltARestoredShardAfterReboots"},
	{"empty_witness_counted", "testing/sim", "TestSiteRestoredAfterWitnessReplacementSellsNothing"},
	{"disk_not_marked", "replication/shard", "TestTwoDamagedDisksElectNoLaggingVoter"},
	{"disk_not_marked", "replication/shard", "TestLatestDirectoriesReturnInAnyOrder"},
	{"halt_on_later_evidence", "replication/shard", "TestCommitAfterTheResponsesHaltsNoShard"},
	{"rows_without_digest", "testing/sim", "TestForkHaltsIfTheLostHistoryOnlyChangedRows"},
	{"vouched_run_not_witnessed", "testing/sim", "TestWitnessesRevealAMoveThatIsRevertedAfterAVouch"},
	{"quorum_behind_commit_confirms", "testing/sim", "TestRestoredWitnessesConfirmNothingAfterTheyHaveCaughtUp"},
	{"follower_without_entries_confirms", "testing/sim", "TestWitnessesThatLackAcknowledgedEntriesConfirmNothing"},
	{"added_site_gets_no_reports", "testing/sim", "TestAddedSiteRevealsARestoreOfTheFirstSite"},
	{"timeout_confirms_watermarks", "testing/sim", "TestMoveRevertedDuringACutSellsNothing"},
	{"local_witnesses_without_records", "testing/sim", "TestOneSiteOnOldDisksWithAWipedWitnessSellsNothing"},
	{"outdated_record_counted", "testing/sim", "TestUndrainedWitnessesConfirmNothingWhileTheirSuccessorsAreDown"},
	{"halted_witness_confirms", "testing/sim", "TestWitnessesThatHaltBesideEmptyDisksConfirmNothing"},
	{"outdated_record_counted", "testing/sim", "TestHaltWithdrawsAConfirmation"},
	{"outdated_record_counted", "testing/sim", "TestHaltedSiteConfirmsNoOtherSite"},
	{"evidence_ignored", "testing/sim", "TestSequenceWithAHaltedWitnessSiteLosesNothing"},
	{"unresponsive_witness_skipped", "testing/sim", "TestRestoredSiteWithStaleWitnesses"},
	{"missing_commit_not_saved", "testing/sim", "TestPollerKeepsALearnedCommitAcrossARestart"},
	{"watermark_needs_record", "testing/sim", "TestSequenceWithAPromotedSpareLosesNothing"},
	{"watermark_needs_record", "replication/shard", "TestWatermarkOfAPromotedSpareWithoutARecordHaltsRestoredVoters"},
	{"witness_watermark_ignored", "testing/sim", "TestRestoredWitnessWithoutAReplicaHaltsRestoredVoters"},
	{"drained_voters_skip_local_witnesses", "testing/sim", "TestDrainedVotersOnFormerMachinesWaitForTheirSuccessors"},
	{"witness_record_not_passed_on", "testing/sim", "TestWitnessesThatAreDrainedDuringAnOutagePassTheirRecordsOn"},
	{"round_spans_a_restart", "replication/shard", "TestResponsesFromBeforeAnotherVotersRestartEndNoRound"},
	{"halted_neighbor_ignored", "testing/sim", "TestRemedyForAHaltedShardKeepsTheOtherShards"},
	{"shard_created_without_bootstrap", "testing/sim", "TestClusterOnEmptyDirectoriesCreatesNoShard"},
	{"history_identified_by_index", "testing/sim", "TestForkHaltsHoweverLongItHasGrown"},
	{"unchecked_record_replaced", "testing/sim", "TestForkHaltsHoweverLongItHasGrown"},
	{"first_election_by_majority", "testing/sim", "TestFirstElectionWaitsForEveryInitialVoter"},
	{"empty_voter_counted", "testing/sim", "TestTwoEmptyVotersDoNotElectALaggingOne"},
	{"witness_responds_before_fsync", "replication/shard", "TestJointMembershipWaitsForWitnesses"},
	{"membership_not_witnessed", "replication/shard", "TestJointMembershipWaitsForWitnesses"},
	{"committed_membership_not_applied", "replication/shard", "TestElectionUsesAChangeThatOnlyTheFormerVoterKnowsToBeCommitted"},
	{"former_voter_admitted", "replication/shard", "TestVoteRequestOfADemotedMemberIsIgnored"},
	{"higher_member_id_empties_replica", "replication/shard", "TestMessageForAHigherMemberIDDeletesNothing"},
	{"incarnation_ignored", "replication/shard", "TestReplicaOfAnotherIncarnationStaysApart"},
	{"voters_share_a_host", "replication/shard", "TestSwapKeepsVotersOnDistinctHosts"},
}

// rarePaths lists each argument of failpoint.Count, with a test that must reach it.
var rarePaths = []entry{
	{"refusal_from_held_lease", "testing/sim", seedsTest},
	{"grant_waits_for_pending_release", "testing/sim", seedsTest},
	{"lease_holder_inherited", "testing/sim", seedsTest},
	{"invalidation_stalled", "testing/sim", seedsTest},
	{"invalidation_repeated", "testing/sim", seedsTest},
	{"release_redirected_to_member", "testing/sim", seedsTest},
	{"lease_source_changed", "testing/sim", seedsTest},
	{"transfer_from_fallback_broker", "testing/sim", seedsTest},
	{"parked_call_redirected", "testing/sim", seedsTest},
	{"uncommitted_response_dropped", "testing/sim", seedsTest},
	{"late_duplicate_of_rejected_call", "testing/sim", seedsTest},
	{"cart_retains_units", "testing/sim", seedsTest},
	{"cart_release_resumed", "testing/sim", "TestCancelOfACartIsFinishedAfterAFailover"},
	{"expiry_precedes_call", "testing/sim", seedsTest},
	{"count_only_release_at_home", "testing/sim", seedsTest},
	{"count_only_release_at_target", "testing/sim", seedsTest},
	{"unforced_deletion_acquired_all_units", "testing/sim", seedsTest},
	{"call_waits_for_its_record", "testing/sim", seedsTest},
	{"compaction_finished", "testing/sim", seedsTest},
	{"catch_up_inside_gap", "storage/recordlog", "TestCatchUpCrossesGapsOnEitherSide"},
	{"slow_leader_yields", "replication/shard", "TestLeaderWithSlowDiskYields"},
	{"acknowledged_entries_missing", "testing/sim", seedsTest},
	{"handoff_quarantined", "testing/sim", "TestSettlementCountsHandoffs"},
	{"disk_behind_watermark", "testing/sim", seedsTest},
	{"watermark_matched", "testing/sim", seedsTest},
	{"committed_entries_lost", "replication/shard", "TestWatermarksHaltASiteOnTheWrongDisks"},
	{"run_superseded", "replication/shard", "TestWatermarkOfAFormerMachineIsNoProof"},
	{"former_voter_ignored", "replication/shard", "TestVoteRequestOfADemotedMemberIsIgnored"},
	{"membership_committed_by_evidence", "replication/shard", "TestElectionUsesAChangeThatOnlyTheFormerVoterKnowsToBeCommitted"},
	{"corrupt_wal_suffix_dropped", "replication/shard", "TestDamagedFileIsRebuiltFromPeers"},
}
