# shellcheck shell=bash
# The bugs that seeded-bugs.sh applies, one at a time. See check_bug there for the arguments.

# Conservation and ids (spec/conservation.md)

check_bug announce_before_commit simulator internal/broker/transfer.go \
  'pool.tree.Peers.GetDurableEnvelope(link.Peer)' 'pool.tree.Peers.GetEnvelope(link.Peer)'
check_bug answer_before_commit simulator internal/allocator/outbox.go \
  'outbox.openAnswers = append(outbox.openAnswers, answer{caller, *response})' \
  'outbox.Network.Respond(outbox.Log.GetShard(), caller, response)'
check_bug duplicate_transfer_credited simulator internal/ledger/link.go \
  'link.editRow().Received = peerSent' 'link.editRow().Received += peerSent'
check_bug two_deciders simulator internal/engine/router.go \
  'selectShard(engine.config.Cluster, request)' \
  'selectShard(engine.config.Cluster, request)
	if len(request.ID) > 0 && request.ID[:1] != "@" {
		shard = engine.config.Cluster.GetBroker(request.ID, engine.config.Node.GetSiteIndex())
	}'
check_bug release_applied_twice simulator internal/allocator/lifecycle.go \
  'allocator.ledger.PutRelease(request.ID, request.ReleaseID, release)' '_ = request'
check_bug held_counted_twice simulator internal/ledger/pool.go 'Held: pool.row.Held' 'Held: 2 * pool.row.Held'
check_bug late_copy_takes_effect simulator internal/allocator/call.go \
  'allocator.ledger.SaveAnswer(current.caller, response.Code)' ''
check_bug missing_fsync simulator internal/storage/wal.go \
  'disk.SubmitWrite(w.executor, target.file, blocks, offset, ' \
  'w.executor.Submit(func() error { _, err := target.file.WriteAt(blocks, offset); return err }, '
check_bug checkpoint_before_records_sync simulator internal/shard/checkpoint.go \
  'r.state.records.Sync(writeFile)' 'writeFile(nil)'

# The bound (spec/sold-out.md)

check_bug bound_without_origin simulator internal/lease/pool.go \
  'return bound.HasOrigin && -bound.Count < quantity' 'return bound.IsComplete && -bound.Count < quantity'
check_bug origin_promises_before_creation simulator internal/lease/lowering.go \
  'floor := protocol.Floor{IsComplete: true}' \
  'floor := protocol.Floor{IsComplete: true, HasOrigin: tree.Cluster.GetOrigin(pool.name) == tree.Shard}'
check_bug mint_outside_origin simulator internal/engine/router.go \
  'current.route = router.engine.directory.getRoute(router.engine.config.Cluster.GetOrigin(current.request.Pool))' ''
check_bug raise_ignores_floor simulator internal/allocator/lowering.go \
  'if planned.units <= allocator' 'if current.request.Operation == protocol.OperationMint || planned.units <= allocator'
check_bug release_ignores_floor simulator internal/allocator/lowering.go \
  'if planned.units <= allocator' 'if current.request.Operation == protocol.OperationRelease || planned.units <= allocator'
check_bug match_leaves_units simulator internal/allocator/match.go \
  'units-allocator.getAllowance(pool), units+' '1, units+'
check_bug site_counted_twice spin:bound:bug_site_counted_twice internal/lease/holder.go \
  '} else if pool.inputs[level][index].source != source {
			pool.inputs[level][index] = added' \
  '} else if !slices.ContainsFunc(pool.inputs[level], func(held input) bool { return held.source == source }) {
			pool.inputs[level] = append(pool.inputs[level], added)'

# Lease holders

check_bug older_version_accepted simulator internal/lease/holder.go \
  ' || (term == input.term && promise.Version <= input.version)' ''
check_bug forgotten_input_accepts_old_promise spin:brokers:bug_version_forgotten_at_expiry internal/lease/holder.go \
  'promise.RequestedAt < input.createdAt || ' ''
check_bug promise_to_other_term_accepted spin:brokers:bug_promise_to_other_term_accepted internal/lease/holder.go \
  ' || promise.HolderTerm != pool.leader.term' ''
check_bug lease_timed_from_receipt simulator internal/lease/holder.go \
  'input.expiresAt = promise.RequestedAt +' 'input.expiresAt = now +'
check_bug no_drift_margin spin:clocks:bug_no_drift_margin internal/lease/holder.go \
  ' - promise.Duration/clockRateTolerance' ''
check_bug broker_acks_before_its_holders simulator internal/lease/holder.go \
  ' && pool.grantors[level+1].isSettled(now, input.pendingAcks[0].barrier)' ''
check_bug broker_acks_latest_version simulator internal/lease/holder.go \
  'pool.sendAck(level, input, input.pendingAcks[0].version)' 'pool.sendAck(level, input, input.version)'

# Lease grantors

check_bug derived_lease_outlives_input spin:brokers:bug_derived_lease_outlives_input internal/lease/grantor.go \
  'expiry := min(expiresAt, holder.getLapseTime())' 'expiry := holder.getLapseTime()'
check_bug new_holder_term_replaces_old simulator internal/lease/grantor.go \
  '	if subscriber == nil {' \
  '	if subscriber == nil {
		grantor.holders = slices.DeleteFunc(grantor.holders, func(old holder) bool { return old.shard == shard })'
check_bug ack_ends_lease_of_deposed_broker simulator internal/lease/grantor.go \
  'if ack.Level == protocol.LeaseLevelPool {' 'if true {'
check_bug ack_ends_lease_of_later_term test:TestAckEndsOnlyEarlierPoolLevelHoldersOfItsShard internal/lease/grantor.go \
  'holder.term < term })' 'holder.term != term })'
check_bug ack_for_earlier_term_accepted spin:grantor:bug_ack_for_earlier_term_accepted internal/lease/grantor.go \
  ' || ack.GrantorTerm != pool.leader.term' ''
check_bug ack_below_barrier_accepted simulator internal/lease/grantor.go \
  'max(holder.oldestVersion, ack.Version)' 'pool.leader.version'
check_bug promise_of_uncommitted_count simulator internal/lease/grantor.go \
  'pool.leader.tree.Peers.GetDurableEnvelope(holder.shard)' 'pool.leader.tree.Peers.GetEnvelope(holder.shard)'
check_bug promise_without_new_commit spin:grantor:bug_promise_without_new_commit internal/allocator/renewal.go \
  'if subscription.Level == protocol.LeaseLevelShard {' 'if false {'
check_bug floor_ignores_publication simulator internal/lease/lowering.go \
  'floor.Count = pool.GetUnpublishedCount(pool.account)' 'floor.Count = pool.account.GetCount()'
check_bug promise_keeps_slack simulator internal/lease/lowering.go \
  'pool.promisedCount = count' 'pool.promisedCount = min(pool.promisedCount, count)'
check_bug slack_measured_from_last_floor simulator internal/lease/lowering.go \
  'pool.GetUnpublishedCount(pool.account)-pool.promisedCount' 'pool.account.GetCount()-pool.promisedCount'
check_bug withdrawn_publication_adds_slack test:TestWithdrawnPublicationAddsNoSlack internal/lease/lowering.go \
  'pool.promisedCount += publication.units' ''
check_bug new_leader_does_not_wait simulator internal/lease/pool.go \
  'pool.inheritedUntil = leader.electedAt + Duration' ''
check_bug sole_holder_ignores_second_holder test:TestOnlyASoleHolderOfThePreviousTermIsInherited internal/lease/lowering.go \
  'len(holders) != 1' 'len(holders) == 0'
check_bug sole_holder_ignores_predecessors test:TestOnlyASoleHolderOfThePreviousTermIsInherited internal/lease/lowering.go \
  'now < pool.inheritedUntil || len(holders)' 'len(holders)'
check_bug sole_holder_of_older_term_inherited test:TestOnlyASoleHolderOfThePreviousTermIsInherited internal/lease/pool.go \
  ' || sole.GrantorTerm != leader.term-1' ''
check_bug inherited_holder_does_not_block test:TestOnlyASoleHolderOfThePreviousTermIsInherited internal/lease/pool.go \
  ' oldestVersion: leader.takeVersion(),' ''
# Publications are also postponed until then, so no run can reach this guard.
check_bug barrier_ignores_predecessors spin:grantor:bug_barrier_ignores_predecessors internal/lease/lowering.go \
  'if now < pool.inheritedUntil || !pool' 'if !pool'
check_bug flag_cleared_before_predecessors_lapse spin:grantor:bug_flag_cleared_before_predecessors_lapse internal/lease/pool.go \
  '} else if pool.account != nil && len(' '}
	if pool.account != nil && len('

# The restart rule (spec/recovery.md)

check_bug no_poll simulator internal/shard/recovery.go \
  ' && len(r.listSilentVoters()) == 0' ''
check_bug poll_one_voter simulator internal/shard/recovery.go \
  'len(r.listSilentVoters()) == 0' 'len(r.listSilentVoters()) < max(1, len(r.listPolledVoters()))'
check_bug poll_without_nonce test:TestAnswersFromBeforeTheRestartAreIgnored internal/shard/recovery.go \
  'answer.Nonce != r.recovery.nonce || ' ''
check_bug vote_not_spent test:TestVoteOfTheAdoptedTermIsSpent internal/shard/recovery.go \
  'hardState{Term: highestTerm, Vote: uint64(r.id)}' 'hardState{Term: highestTerm}'
check_bug vote_ignores_target simulator internal/shard/election.go \
  'if r.phase == phaseCatchingUp && (position' 'if false && (position'
check_bug campaign_while_behind simulator internal/shard/election.go \
  'return r.phase == phaseActive && !r.host.isShuttingDown' 'return r.raft != nil && !r.host.isShuttingDown'
check_bug vote_request_before_fsync spin:recovery:bug_vote_request_before_fsync internal/shard/replica.go \
  'case raftpb.MsgVote:' 'case raftpb.MsgBeat:'
check_bug commit_before_leader_fsync test:TestCommitWaitsForTheLeadersOwnFsync internal/shard/supervisor.go \
  'message.Index = min(message.Index, s.durableIndex)' ''
check_bug lost_entries_keep_term simulator internal/shard/receive.go \
  'r.adoptTerm(hardState{Term: message.Term + 1})' ''
check_bug removed_member_is_heard test:TestVoteRequestOfADemotedMemberIsIgnored internal/shard/receive.go \
  'case received.MembershipVersion < r.newest.Version && !r.newest.hasVoter(from):' 'case false:'
check_bug single_voter_allowed test:TestNeitherOfTwoVotersIsDemoted internal/shard/repair.go \
  '!s.isViable(next.Voters) || ' 'len(next.Voters) == 0 || '
check_bug departing_voter_counts test:TestDemotionNeedsBothRemainingVoters internal/shard/supervisor.go \
  'return s.isChangingMembership() && len(' 'return false && len('
check_bug lost_shard_serves test:TestShardThatLostEveryCopyHalts internal/allocator/identity.go \
  'allocator.ledger.PinIncarnation(envelope.From, envelope.Incarnation)' 'envelope.Incarnation'

# Handoffs (spec/handoff.md)

check_bug handoff_applied_twice simulator internal/allocator/handoff.go 'case isDecided:' 'case isDecided && !isApplied:'
check_bug handoff_forgotten_at_failover simulator internal/allocator/allocator.go 'allocator.resumeHandoffs()' ''
check_bug home_frees_units_too simulator internal/allocator/handoff.go 'pool.rights.Account.RetainUnits(ended.units)' ''
check_bug rejection_not_saved spin:handoff:bug_rejection_not_saved internal/allocator/handoff.go \
  'allocator.ledger.RejectHandoff(key)' ''
check_bug count_below_zero simulator internal/allocator/lowering.go 'if allocator.isOrigin(pool) {' 'if pool != nil {'
