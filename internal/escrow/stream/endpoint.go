// Package stream connects a shard's leader with each other shard by one ordered stream and one lease, for all pools: see
// spec/streams.md. A record is a link's latest state, so a queue holds each link once, and a slow peer gets no repeats.
package stream

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/floor"
)

const (
	// tickInterval is the longest delay of a reply that nothing waits for.
	tickInterval = 50 * time.Millisecond
	// minSitePacketInterval lets the records of several iterations share a packet to another site.
	minSitePacketInterval = 4 * time.Millisecond
	// minLocalPacketInterval ends an iteration in which two shards of one node respond to each other.
	minLocalPacketInterval = 50 * time.Microsecond
	// silenceTimeout ends a peer's queries and demands. It spans several heartbeats.
	silenceTimeout = 1500 * time.Millisecond
)

// Log is a leader's replicated log.
type Log interface {
	floor.Batches
	// GetConfirmationTime returns a time at which no later leader had been elected.
	GetConfirmationTime() time.Duration
	// RequireNewEntry makes the log propose a batch, even if nothing was written.
	RequireNewEntry()
	// IsFrozen reports whether the shard has replaced a lost one, and awaits its settlement.
	IsFrozen() bool
	// ListLeaseHolders returns the committed peers of SetLeaseHolder, in a fixed order.
	ListLeaseHolders() []topology.ShardID
	SetLeaseHolder(peer topology.ShardID, isHolder bool)
}

// Detector is the part of protocol.FailureDetector that sessions use.
type Detector interface {
	IsReachable(shard topology.ShardID) bool
	GetLeaderTerm(shard topology.ShardID) uint64
}

// Config holds an Endpoint's dependencies.
type Config struct {
	Shard    topology.ShardID
	Term     uint64
	Log      Log
	Detector Detector
	// SelectSubstitute returns Status.Substitute.
	SelectSubstitute func(peer topology.ShardID) topology.ShardID
	// Send takes ownership of packet. It may lose, repeat or delay it.
	Send func(to topology.ShardID, packet *protocol.StreamPacket)
}

// Endpoint holds one leader's sessions. An idle session sends nothing, and costs no time.
type Endpoint struct {
	Config
	now             time.Duration
	tenure          floor.Tenure
	isTenureCurrent bool
	sessions        map[topology.ShardID]*Session
	activeSessions  []*Session
	// busySessions has the active ones that may need Flush before the next tick.
	busySessions []*Session

	// Round 0 has the lowerings of all that earlier leaders have published.
	round   floor.Round
	horizon floor.Horizon
	// pendingHorizon omits the open round. It is current unless hasLoweringChange is set.
	pendingHorizon    floor.Horizon
	hasLoweringChange bool
	// inheritedHolders is emptied when the tenure starts. Until then hasTakenOver is false, and no round is stable.
	inheritedHolders []topology.ShardID
	hasTakenOver     bool
	// confirmationBatch is the last batch that was required for a confirmation.
	confirmationBatch uint64

	nextTickAt, nextExpiryAt, nextSendAt time.Duration
	buffer                               []byte
}

// NewEndpoint starts a term whose first entry has committed.
func NewEndpoint(now time.Duration, config Config) *Endpoint {
	endpoint := &Endpoint{
		Config: config, now: now, tenure: floor.NewTenure(now), sessions: map[topology.ShardID]*Session{}, inheritedHolders: config.Log.ListLeaseHolders(),
		hasLoweringChange: true, nextTickAt: deadline.Never, nextExpiryAt: deadline.Never, nextSendAt: deadline.Never,
	}
	if failpoint.IsEnabled("leader_forgets_holders") {
		endpoint.inheritedHolders = nil
	}
	endpoint.CloseRound()
	return endpoint
}

// SetTime must precede every use of a lease. It ends those that have expired, or that precede a suspend.
func (endpoint *Endpoint) SetTime(now time.Duration, wallMillis int64) {
	endpoint.now = now
	isSuspend := endpoint.tenure.ObserveClocks(now, wallMillis)
	if now < endpoint.nextExpiryAt && !isSuspend {
		return
	}
	endpoint.nextExpiryAt = deadline.Never
	for _, session := range endpoint.activeSessions {
		if isSuspend {
			session.held = heldLease{}
		}
		session.setLease(session.held)
	}
}

// GetSession starts the session with peer if there is none.
func (endpoint *Endpoint) GetSession(peer topology.ShardID) *Session {
	session := endpoint.sessions[peer]
	if session == nil {
		session = &Session{
			Peer: peer, IsLocal: peer.GetSiteIndex() == endpoint.Shard.GetSiteIndex(), Status: Status{IsReachable: true, Substitute: peer},
			endpoint: endpoint, peerTerm: endpoint.Detector.GetLeaderTerm(peer), sentAt: -time.Hour, firstHeardAt: deadline.Never, heardAt: -time.Hour, replyAt: deadline.Never,
		}
		if !session.IsLocal {
			session.RoundTrip = timing.SiteRoundTrip
		}
		endpoint.sessions[peer] = session
	}
	return session
}

// Receive handles a packet's header. The caller must apply its records if isAccepted is set.
func (endpoint *Endpoint) Receive(from topology.ShardID, term uint64, packet *protocol.StreamPacket) (session *Session, isAccepted bool) {
	session = endpoint.GetSession(from)
	if session.adoptTerm(term); term < session.peerTerm {
		return session, false
	}
	session.activate()
	return session, session.receivePacket(packet)
}

// PollDetector updates the status of the sessions if that is due.
func (endpoint *Endpoint) PollDetector() {
	if endpoint.now < endpoint.nextTickAt {
		return
	}
	endpoint.hasLoweringChange = true
	endpoint.activeSessions = slices.DeleteFunc(endpoint.activeSessions, func(session *Session) bool {
		if session.pollDetector(); !session.isIdle() {
			session.activate()
			return false
		}
		session.isActive, session.held = false, heldLease{}
		session.setStatus(Status{IsReachable: true, Substitute: session.Peer})
		return true
	})
	if endpoint.nextTickAt = deadline.Never; len(endpoint.activeSessions) > 0 {
		endpoint.nextTickAt = endpoint.getTickAfterNow()
	}
}

// ReviewLinks calls Link.HandleSessionChange for the active sessions.
func (endpoint *Endpoint) ReviewLinks() {
	for _, session := range endpoint.activeSessions {
		session.reviewLinks()
	}
}

// PrecedesSuspend reports whether the monotonic clock may have stopped since reading.
func (endpoint *Endpoint) PrecedesSuspend(reading time.Duration) bool {
	return endpoint.tenure.PrecedesSuspend(reading)
}

// GetRound returns the round of the lowerings that precede the next CloseRound.
func (endpoint *Endpoint) GetRound() floor.Round { return endpoint.round }

// IsStable reports whether no shard relies on a floor that was lowered up to round, or that an earlier leader has published.
func (endpoint *Endpoint) IsStable(round floor.Round) bool { return endpoint.horizon.IsStable(round) }

// CloseRound requires that every floor has been lowered as far as the records, the session changes and the returns so far demand.
func (endpoint *Endpoint) CloseRound() {
	if !endpoint.hasTakenOver {
		if len(endpoint.inheritedHolders) > 0 && endpoint.now < endpoint.tenure.GetStart() {
			return
		}
		for _, peer := range endpoint.inheritedHolders {
			endpoint.GetSession(peer).inheritHolder()
		}
		endpoint.inheritedHolders, endpoint.hasTakenOver = nil, true
	}
	if endpoint.hasLoweringChange {
		endpoint.pendingHorizon, endpoint.hasLoweringChange = floor.NewHorizon(floor.NoRound), false
		for _, session := range endpoint.activeSessions {
			if grantor := &session.grantor; !grantor.lowerings.IsEmpty() {
				grantor.lowerings.Remove(endpoint.now, grantor.floorAck, grantor.boundAck)
				endpoint.pendingHorizon.Include(&grantor.lowerings)
			}
		}
	}
	endpoint.round++
	for scope, round := range endpoint.pendingHorizon {
		endpoint.horizon[scope] = min(round, endpoint.round)
	}
}

// Flush sends the packets that are due. It has the requirement of CloseRound.
func (endpoint *Endpoint) Flush() {
	endpoint.nextSendAt, endpoint.isTenureCurrent = deadline.Never, false
	endpoint.busySessions = slices.DeleteFunc(endpoint.busySessions, func(session *Session) bool {
		if session.advanceGrantor(); session.getSendTime() <= endpoint.now {
			session.sendPackets()
		}
		sendAt := session.getSendTime()
		endpoint.nextSendAt = min(endpoint.nextSendAt, sendAt)
		session.isBusy = sendAt < endpoint.nextTickAt || session.isGrantorWaiting()
		return !session.isBusy
	})
}

// getTenure reads the log at most once per Flush.
func (endpoint *Endpoint) getTenure() *floor.Tenure {
	if !endpoint.isTenureCurrent {
		endpoint.tenure.Confirm(endpoint.Log.GetConfirmationTime())
		endpoint.isTenureCurrent = true
	}
	return &endpoint.tenure
}

// GetNextDeadline follows Flush.
func (endpoint *Endpoint) GetNextDeadline() time.Duration {
	if !endpoint.hasTakenOver {
		return min(endpoint.nextTickAt, endpoint.nextSendAt, endpoint.tenure.GetStart())
	}
	return min(endpoint.nextTickAt, endpoint.nextSendAt)
}

func (endpoint *Endpoint) getTickAfterNow() time.Duration {
	return deadline.AlignUp(endpoint.now+1, tickInterval)
}

// requireConfirmation keeps one entry in flight for that purpose.
func (endpoint *Endpoint) requireConfirmation() {
	if endpoint.Log.GetCommittedBatch() >= endpoint.confirmationBatch {
		endpoint.Log.RequireNewEntry()
		endpoint.confirmationBatch = endpoint.Log.GetWriteBatch()
	}
}

// getOldestInput combines the leases from other sites on which a bound can depend.
func (endpoint *Endpoint) getOldestInput() heldLease {
	oldest := heldLease{endsAt: deadline.Never, reportedAt: endpoint.now}
	for _, session := range endpoint.activeSessions {
		if !session.IsLocal && session.IsLeased && session.Usage.PeerReports > 0 {
			oldest = heldLease{min(oldest.endsAt, session.held.endsAt), min(oldest.reportedAt, session.held.reportedAt)}
		}
	}
	return oldest
}
