package main

import "slices"

const (
	catalogPath = "internal/failpoint/check/catalog.go"
	// seedsTest suits only what many seeds find, because any change to the code changes what each seed does.
	seedsTest = "TestSeeds"
)

// entry assigns a failpoint or a rare path to a top-level test. A name may have several entries.
type entry struct {
	name string
	// packagePath is relative to the directory internal.
	packagePath string
	test        string
}

type catalog struct{ failpoints, rarePaths []entry }

func (all catalog) listEntries() []entry { return slices.Concat(all.failpoints, all.rarePaths) }

// failpoints lists each argument of failpoint.IsEnabled, with a test that must fail when it is enabled.
var failpoints = []entry{
	// Conservation and ids (spec/conservation.md)
	{"announce_before_commit", "sim", seedsTest},
	{"response_before_commit", "sim", seedsTest},
	{"duplicate_transfer_credited", "sim", seedsTest},
	{"id_has_two_home_shards", "sim", seedsTest},
	{"release_applied_twice", "sim", seedsTest},
	{"held_counted_twice", "sim", seedsTest},
	{"late_duplicate_takes_effect", "sim", "TestLateCopyOfRejectedCallHasNoEffect"},
	{"missing_fsync", "sim", seedsTest},
	{"checkpoint_before_records_sync", "sim", seedsTest},

	// The bound (spec/sold-out.md)
	{"bound_without_origin", "sim", seedsTest},
	{"origin_leases_before_creation", "sim", seedsTest},
	{"mint_outside_origin", "sim", seedsTest},
	{"raise_ignores_floor", "sim", seedsTest},
	{"release_ignores_floor", "sim", seedsTest},
	{"match_leaves_units", "sim", seedsTest},
	{"site_counted_twice", "lease", "TestFallbackBrokerReplacesThePrimaryInTheSum"},

	// Lease holders
	{"older_version_accepted", "lease", "TestReorderedOlderLeaseIsIgnored"},
	{"recreated_input_accepts_old_lease", "lease", "TestRecreatedInputIgnoresLeasesForEarlierSubscriptions"},
	{"lease_for_other_term_accepted", "lease", "TestLeaseForAnotherTermIsIgnored"},
	{"lease_timed_from_receipt", "lease", "TestDelayedLeaseExpiresFirstAtAHolderWithASlowClock"},
	{"no_drift_margin", "lease", "TestDelayedLeaseExpiresFirstAtAHolderWithASlowClock"},
	{"broker_acks_before_its_holders", "lease", "TestBrokerAcksOnlyTheBarriersThatItsHoldersHaveAcked"},
	{"broker_acks_latest_version", "lease", "TestBrokerAcksOnlyTheBarriersThatItsHoldersHaveAcked"},

	// Lease grantors
	{"derived_lease_outlives_input", "lease", "TestDerivedLeaseExpiresWithItsInput"},
	{"new_holder_term_replaces_old", "sim", seedsTest},
	{"ack_ends_lease_of_deposed_broker", "lease", "TestAckEndsOnlyEarlierPoolLevelHoldersOfItsShard"},
	{"ack_ends_lease_of_later_term", "lease", "TestAckEndsOnlyEarlierPoolLevelHoldersOfItsShard"},
	{"ack_for_earlier_term_accepted", "lease", "TestBarrierNeedsAnAckOfItsVersionAndTerm"},
	{"ack_below_barrier_accepted", "lease", "TestBarrierNeedsAnAckOfItsVersionAndTerm"},
	{"lease_of_uncommitted_count", "allocator", "TestLeaderWithoutQuorumRenewsNoLease"},
	{"lease_without_new_commit", "allocator", "TestLeaderWithoutQuorumRenewsNoLease"},
	{"floor_ignores_invalidation", "sim", seedsTest},
	{"lease_grant_keeps_slack", "sim", seedsTest},
	{"slack_measured_from_last_floor", "sim", seedsTest},
	{"withdrawn_invalidation_adds_slack", "lease", "TestWithdrawnPublicationAddsNoSlack"},
	{"new_leader_does_not_wait", "sim", seedsTest},
	{"sole_holder_ignores_second_holder", "lease", "TestOnlyASoleHolderOfThePreviousTermIsInherited"},
	{"sole_holder_ignores_predecessors", "lease", "TestOnlyASoleHolderOfThePreviousTermIsInherited"},
	{"sole_holder_of_older_term_inherited", "lease", "TestOnlyASoleHolderOfThePreviousTermIsInherited"},
	{"inherited_holder_does_not_block", "lease", "TestOnlyASoleHolderOfThePreviousTermIsInherited"},
	{"barrier_ignores_predecessors", "lease", "TestBarrierWaitsForTheLeasesOfEarlierTerms"},
	{"flag_cleared_before_predecessors_expire", "allocator", "TestLeaseBlocksReleasesAcrossTwoFailovers"},

	// Handoffs (spec/handoff.md)
	{"handoff_applied_twice", "allocator", "TestDuplicateHandoffGetsTheSavedDecision"},
	{"rejection_not_saved", "allocator", "TestDuplicateHandoffGetsTheSavedDecision"},
	{"handoff_lost_at_failover", "sim", "TestHandoffTakesEffectOnceDespiteFault"},
	{"home_frees_units_too", "sim", seedsTest},
	{"count_below_zero", "sim", seedsTest},

	// Recovery and membership (spec/recovery.md)
	{"poll_one_voter", "shard", "TestRestartWaitsForSilentVoter"},
	{"poll_without_nonce", "shard", "TestAnswersFromBeforeTheRestartAreIgnored"},
	{"poll_answered_before_fsync", "shard", "TestVoteRequestsAndPollAnswersWaitForTheFsync"},
	{"pending_voters_not_polled", "shard", "TestPollWaitsForThePendingVoters"},
	{"answerer_ignores_pollers_membership", "shard", "TestPolledVoterIgnoresTheVotersThatThePollOmits"},
	{"lost_entries_keep_term", "shard", "TestRestoredFollowerOfAnIdleShardCatchesUp"},
	{"recreated_shard_registered", "sim", "TestPinsHaltARecreatedSiteUntilItsDisksReturn"},
	{"route_keeps_highest_term", "sim", "TestPinsHaltARecreatedSiteUntilItsDisksReturn"},
	{"superseded_run_admitted", "shard", "TestPausedProcessOfAReplacedMachineIsIgnored"},
	{"vote_not_spent", "shard", "TestVoteOfTheAdoptedTermIsSpent"},
	{"vote_ignores_target", "shard", "TestReplicaBehindItsTargetElectsNoShorterLog"},
	{"campaign_while_behind", "shard", "TestReplicaBehindItsTargetElectsNoShorterLog"},
	{"vote_request_before_fsync", "shard", "TestVoteRequestsAndPollAnswersWaitForTheFsync"},
	{"commit_before_leader_fsync", "shard", "TestCommitWaitsForTheLeadersOwnFsync"},
	{"watermark_matches_old_disk", "shard", "TestOldDiskDoesNotMatchTheWatermark"},
	{"watermark_before_catch_up", "shard", "TestReplicaBehindItsTargetElectsNoShorterLog"},
	{"later_run_ignored", "shard", "TestWatermarkOfAFormerMachineIsNoProof"},
	{"membership_without_runs", "shard", "TestMembershipNamesTheRunsOfItsMembers"},
	{"evidence_ignored", "shard", "TestWitnessesHaltARestoredShardAfterReboots"},
	{"recovery_without_witnesses", "shard", "TestFormerFoundersFormNoSecondGroup"},
	{"witness_poll_without_nonce", "shard", "TestWitnessesHaltARestoredShardAfterReboots"},
	{"empty_witness_counted", "shard", "TestWipedWitnessesDoNotConfirmWipedVoters"},
	{"witness_responds_before_fsync", "shard", "TestJointMembershipWaitsForWitnesses"},
	{"membership_not_witnessed", "shard", "TestJointMembershipWaitsForWitnesses"},
	{"committed_membership_not_applied", "shard", "TestElectionUsesAChangeThatOnlyTheFormerVoterKnowsToBeCommitted"},
	{"former_voter_admitted", "shard", "TestVoteRequestOfADemotedMemberIsIgnored"},
	{"higher_member_id_empties_replica", "shard", "TestMessageForAHigherMemberIDDeletesNothing"},
	{"incarnation_ignored", "shard", "TestReplicaOfAnotherIncarnationStaysApart"},
	{"voters_share_a_host", "shard", "TestSwapKeepsVotersOnDistinctHosts"},
}

// rarePaths lists each argument of failpoint.Count, with a test that must reach it.
var rarePaths = []entry{
	{"refusal_from_held_lease", "sim", seedsTest},
	{"grant_waits_for_pending_release", "sim", seedsTest},
	{"leader_waits_for_earlier_leases", "sim", seedsTest},
	{"stalled_invalidation_withdrawn", "sim", seedsTest},
	{"lease_ack_repeated", "sim", seedsTest},
	{"lease_source_changed", "sim", seedsTest},
	{"transfer_from_fallback_broker", "sim", seedsTest},
	{"parked_call_redirected", "sim", seedsTest},
	{"uncommitted_response_dropped", "sim", seedsTest},
	{"late_duplicate_of_rejected_call", "sim", seedsTest},
	{"expiry_precedes_call", "sim", seedsTest},
	{"unforced_deletion_acquired_all_units", "sim", seedsTest},
	{"slow_leader_yields", "shard", "TestLeaderWithSlowDiskYields"},
	{"acknowledged_entries_missing", "sim", seedsTest},
	{"disk_behind_watermark", "sim", seedsTest},
	{"watermark_matched", "sim", seedsTest},
	{"committed_entries_lost", "shard", "TestWatermarksHaltASiteOnTheWrongDisks"},
	{"run_superseded", "shard", "TestWatermarkOfAFormerMachineIsNoProof"},
	{"former_voter_ignored", "shard", "TestVoteRequestOfADemotedMemberIsIgnored"},
	{"membership_committed_by_evidence", "shard", "TestElectionUsesAChangeThatOnlyTheFormerVoterKnowsToBeCommitted"},
	{"corrupt_wal_suffix_dropped", "shard", "TestDamagedFileIsRebuiltFromPeers"},
}
