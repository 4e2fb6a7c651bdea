package stream

import (
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/floor"
	"github.com/escrowd/escrowd/internal/escrow/suspend"
)

// loggedState is the state of a shard after one batch.
type loggedState struct {
	counts  [poolCount]int64
	holders map[topology.ShardID]bool
}

func (state loggedState) clone() loggedState {
	state.holders = maps.Clone(state.holders)
	return state
}

type proposal struct {
	state loggedState
	// proposedAt is on the leader's clock, and commitsAt in real time.
	proposedAt, commitsAt time.Duration
}

// testLeader is the smallest user of an Endpoint that follows rules 7 and 10. It runs only at an event, or at its deadline.
type testLeader struct {
	*Endpoint
	shard *testShard

	clock, suspendedTime, resumesAt, wakeAt time.Duration
	hasSlowClock, isMuted                   bool
	inbox                                   []delivery

	state          loggedState
	isWritten      bool
	proposals      []proposal
	committedBatch uint64
	confirmedAt    time.Duration

	pools   [poolCount]testPool
	returns []waitingReturn
}

type testPool struct {
	count     floor.StableCount
	returning int64
	links     [shardCount]*testLink
}

type waitingReturn struct {
	poolIndex int
	round     floor.Round
}

func (leader *testLeader) GetCommittedBatch() uint64          { return leader.committedBatch }
func (leader *testLeader) GetConfirmationTime() time.Duration { return leader.confirmedAt }
func (leader *testLeader) RequireNewEntry()                   { leader.isWritten = true }
func (leader *testLeader) IsFrozen() bool                     { return leader.shard.isFrozen }

func (leader *testLeader) GetWriteBatch() uint64 {
	if leader.isWritten {
		return leader.committedBatch + uint64(len(leader.proposals)) + 1
	}
	return leader.committedBatch + uint64(len(leader.proposals))
}

func (leader *testLeader) ListLeaseHolders() []topology.ShardID {
	return slices.Sorted(maps.Keys(leader.state.holders))
}

func (leader *testLeader) SetLeaseHolder(peer topology.ShardID, isHolder bool) {
	if leader.isWritten, leader.state.holders[peer] = true, true; !isHolder {
		delete(leader.state.holders, peer)
	}
}

func (leader *testLeader) IsReachable(peer topology.ShardID) bool {
	return !leader.shard.suspects[getShardIndex(peer)]
}

func (leader *testLeader) GetLeaderTerm(peer topology.ShardID) uint64 {
	return leader.shard.cluster.shards[getShardIndex(peer)].announcedTerm
}

func (leader *testLeader) getWallMillis() int64 {
	return (leader.clock + leader.suspendedTime).Milliseconds()
}

// runStep advances the leader's clock by stepDuration, and runs an iteration if one is due.
func (leader *testLeader) runStep() {
	shard := leader.shard
	if shard.cluster.now < leader.resumesAt {
		leader.suspendedTime += stepDuration
		return
	}
	if leader.clock += stepDuration; leader.hasSlowClock {
		leader.clock -= stepDuration / suspend.ClockRateTolerance
	}
	for leader == shard.leader && len(leader.proposals) > 0 && leader.proposals[0].commitsAt <= shard.cluster.now {
		shard.committed, leader.confirmedAt = leader.proposals[0].state, leader.proposals[0].proposedAt
		leader.proposals, leader.committedBatch, leader.wakeAt = leader.proposals[1:], leader.committedBatch+1, 0
	}
	if len(leader.inbox) > 0 || leader.clock >= leader.wakeAt {
		leader.runIteration()
	}
}

func (leader *testLeader) runIteration() {
	leader.SetTime(leader.clock, leader.getWallMillis())
	for _, received := range leader.inbox {
		leader.receivePacket(received)
	}
	leader.inbox = nil
	leader.PollDetector()
	leader.advancePools()
	leader.CloseRound()
	for ; len(leader.returns) > 0 && leader.IsStable(leader.returns[0].round); leader.returns = leader.returns[1:] {
		leader.pools[leader.returns[0].poolIndex].returning--
		leader.addToCount(leader.returns[0].poolIndex, -1)
	}
	leader.advancePools()
	leader.CloseRound()
	leader.Flush()
	if leader.isWritten {
		leader.isWritten = false
		leader.proposals = append(leader.proposals, proposal{leader.state.clone(), leader.clock, leader.shard.cluster.now + leader.shard.commitDelay})
	}
	leader.wakeAt = leader.GetNextDeadline()
}

func (leader *testLeader) addToCount(poolIndex int, units int64) {
	leader.state.counts[poolIndex] += units
	leader.isWritten, leader.wakeAt = true, 0
	leader.pools[poolIndex].count.Lower(leader.state.counts[poolIndex])
}

// startReturn returns one unit. At the origin that may be a raise.
func (leader *testLeader) startReturn(poolIndex int) {
	if pool := &leader.pools[poolIndex]; leader.Shard == shardIDs[originIndex] || leader.state.counts[poolIndex] > pool.returning {
		pool.returning, leader.wakeAt = pool.returning+1, 0
		leader.returns = append(leader.returns, waitingReturn{poolIndex, leader.GetRound()})
	}
}

func (leader *testLeader) receivePacket(received delivery) {
	session, isAccepted := leader.Receive(shardIDs[received.from], received.term, received.packet)
	for encoded := received.packet.Records; isAccepted && len(encoded) > 0; {
		var record protocol.LinkRecord
		var err error
		if encoded, err = record.UnmarshalMsg(encoded); err != nil {
			leader.shard.cluster.t.Fatalf("decode a record: %v", err)
		}
		leader.getLink(int(record.Pool[0]), getShardIndex(session.Peer)).setView(linkState{record.Query.Units > 0, record.Report})
	}
}

func (leader *testLeader) getLink(poolIndex, peerIndex int) *testLink {
	link := &leader.pools[poolIndex].links[peerIndex]
	if *link == nil {
		*link = &testLink{leader: leader, session: leader.GetSession(shardIDs[peerIndex]), poolIndex: poolIndex}
		(*link).session.AddLink(*link)
	}
	return *link
}

func (leader *testLeader) advancePools() {
	for poolIndex := range leader.pools {
		pool := &leader.pools[poolIndex]
		pool.count.Observe(leader.state.counts[poolIndex], leader)
		role := floor.Role{IsBroker: leader.Shard.GetIndex() == 0, IsOrigin: leader.Shard == shardIDs[originIndex]}
		sum := floor.NewSum(role, &pool.count, pool.returning)
		for peerIndex, link := range pool.links {
			if link != nil && link.session.IsLeased {
				sum.AddReport(&link.in.report, peerIndex == originIndex)
			}
		}
		for peerIndex, link := range pool.links {
			if hasQuery := leader.shard.queries[poolIndex][peerIndex]; hasQuery || link != nil {
				leader.advanceLink(leader.getLink(poolIndex, peerIndex), hasQuery, &sum)
			}
		}
	}
}

func (leader *testLeader) advanceLink(link *testLink, hasQuery bool, sum *floor.Sum) {
	state, peer := linkState{hasQuery: hasQuery}, link.session.Peer
	if scope := getScope(leader.Shard, peer); link.in.hasQuery && link.session.IsHeard {
		if maxFloor, found := sum.GetMaxFloor(scope); found {
			state.report = protocol.LinkReport{Scope: scope, HasFloor: true, Floor: maxFloor}
		}
	}
	if link.setState(state); !link.HasState() && link.in == (linkState{}) && link.session.TryRemoveLink(link) {
		leader.pools[link.poolIndex].links[getShardIndex(peer)] = nil
	}
}

func getScope(from, to topology.ShardID) protocol.FloorScope {
	switch {
	case from.GetSiteIndex() != to.GetSiteIndex():
		return protocol.ScopeSite
	case from.GetIndex() == 0:
		return protocol.ScopePool
	default:
		return protocol.ScopeShard
	}
}

type linkState struct {
	hasQuery bool
	report   protocol.LinkReport
}

type testLink struct {
	Cursor
	leader    *testLeader
	session   *Session
	poolIndex int
	in, out   linkState
}

func countUsage(state linkState, sign int32, queries, reports *int32) {
	if state.hasQuery {
		*queries += sign
	}
	if state.report.HasFloor {
		*reports += sign
	}
}

func (link *testLink) setView(view linkState) {
	usage := &link.session.Usage
	countUsage(link.in, -1, &usage.PeerQueries, &usage.PeerReports)
	countUsage(view, 1, &usage.PeerQueries, &usage.PeerReports)
	link.in = view
}

func (link *testLink) setState(state linkState) {
	if state == link.out {
		return
	}
	previous, usage := link.out.report, &link.session.Usage
	countUsage(link.out, -1, &usage.Queries, &usage.Reports)
	countUsage(state, 1, &usage.Queries, &usage.Reports)
	link.out = state
	if link.session.QueueLink(link); previous.HasFloor && (!state.report.HasFloor || state.report.Floor < previous.Floor) {
		link.session.LowerFloor(previous.Scope)
	}
}

func (link *testLink) HasState() bool       { return link.out != linkState{} }
func (link *testLink) ClearView()           { link.setView(linkState{}) }
func (link *testLink) HandleSessionChange() {}

// pageName makes a record fill its packet. Its first byte is the index of the first pool.
var pageName = make([]byte, maxRecordBytes)

func (link *testLink) AppendRecord(buffer []byte) []byte {
	record := protocol.LinkRecord{Pool: []byte{byte(link.poolIndex)}, Report: link.out.report}
	if link.poolIndex == 0 && link.leader.shard.cluster.hasLargeRecords {
		record.Pool = pageName
	}
	if link.out.hasQuery {
		record.Query.Units = 1
	}
	buffer, _ = record.MarshalMsg(buffer)
	return buffer
}
