package stream

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/floor"
)

// holderIdleTimeout keeps a session whose reports come and go from writing its holder row each time.
const holderIdleTimeout = time.Second

// grantor is the part of a session that grants the peer's leases, and acknowledges its lowered floors.
type grantor struct {
	requests floor.Receipt[time.Duration]
	// echoedRequest is the LeaseStart of the last packet. leaseEndsAt covers every lease of the peer, of any term.
	echoedRequest, leaseEndsAt time.Duration
	lowerings                  floor.Lowerings
	// These are the peer's acknowledgements.
	floorAck, boundAck uint64

	// isHolder is set while the log has the peer's holder row, which holderBatch wrote.
	isHolder     bool
	holderBatch  uint64
	lastNeededAt time.Duration

	pendingAcks          []pendingAck
	floorAcks, boundAcks floor.Receipt[uint64]
}

// pendingAck is a packet whose floors were passed on in the rounds up to round.
type pendingAck struct {
	sequence  uint64
	round     floor.Round
	arrivedAt time.Duration
}

func (grantor *grantor) addAcks(packet *protocol.StreamPacket, round floor.Round, now time.Duration) {
	if packet.NeedsFloorAck {
		grantor.pendingAcks = append(grantor.pendingAcks, pendingAck{packet.Sequence, round, now})
	}
	if packet.NeedsBoundAck {
		grantor.boundAcks.Record(packet.Sequence, now)
	}
}

func (grantor *grantor) forgetRequests() {
	grantor.requests, grantor.echoedRequest = floor.Receipt[time.Duration]{}, 0
	grantor.pendingAcks, grantor.floorAcks, grantor.boundAcks = nil, floor.Receipt[uint64]{}, floor.Receipt[uint64]{}
}

func (grantor *grantor) hasUnconfirmedAck() bool {
	return grantor.floorAcks.IsPending() || grantor.boundAcks.IsPending()
}

func (grantor *grantor) isIdle() bool {
	return !grantor.isHolder && len(grantor.pendingAcks) == 0 && !grantor.hasUnconfirmedAck()
}

// LowerFloor must follow each change that lowers or withdraws a floor for the peer, whose link must be queued.
// It returns the round that must be stable before the count falls.
func (session *Session) LowerFloor(scope protocol.FloorScope) floor.Round {
	session.grantor.lowerings.Add(scope, session.endpoint.round, session.sender.sequence+1, session.grantor.leaseEndsAt)
	session.endpoint.hasLoweringChange = true
	return session.endpoint.round
}

// inheritHolder takes everything that earlier leaders may have published as lowered.
func (session *Session) inheritHolder() {
	grantor := &session.grantor
	grantor.isHolder, grantor.leaseEndsAt = true, session.endpoint.tenure.GetStart()+session.getLeaseDuration()
	if session.IsLocal {
		session.LowerFloor(protocol.ScopeShard)
		session.LowerFloor(protocol.ScopePool)
	} else {
		session.LowerFloor(protocol.ScopeSite)
	}
	session.activate()
}

// advanceGrantor makes a reply due if the peer can now get an acknowledgement, or a lease that it lacks.
func (session *Session) advanceGrantor() {
	endpoint, grantor, now := session.endpoint, &session.grantor, session.endpoint.now
	for len(grantor.pendingAcks) > 0 && endpoint.horizon.MayAcknowledge(grantor.pendingAcks[0].round, session.IsLocal) {
		grantor.floorAcks.Record(grantor.pendingAcks[0].sequence, grantor.pendingAcks[0].arrivedAt)
		grantor.pendingAcks = grantor.pendingAcks[1:]
	}
	if hasFloorAck, hasBoundAck := confirmReceipt(endpoint, &grantor.floorAcks), confirmReceipt(endpoint, &grantor.boundAcks); hasFloorAck || hasBoundAck {
		session.replyAt = now
	}
	session.updateHolderRow()
	if session.Usage.Reports > 0 {
		confirmReceipt(endpoint, &grantor.requests)
	}
	if session.mayGrantLease() {
		request, _ := grantor.requests.GetConfirmed()
		if request != grantor.echoedRequest && (grantor.echoedRequest == 0 || grantor.leaseEndsAt-now < session.getLeaseDuration()/2) {
			session.replyAt = now
		}
	}
	if grantor.hasUnconfirmedAck() || grantor.requests.IsPending() && session.Usage.Reports > 0 {
		endpoint.requireConfirmation()
	}
}

func confirmReceipt[Value ~int64 | ~uint64](endpoint *Endpoint, receipt *floor.Receipt[Value]) (hasChanged bool) {
	return receipt.IsPending() && receipt.Advance(endpoint.getTenure())
}

// isGrantorWaiting reports whether a commit, or another peer's acknowledgement, can make a reply due.
func (session *Session) isGrantorWaiting() bool {
	grantor := &session.grantor
	return len(grantor.pendingAcks) > 0 || grantor.hasUnconfirmedAck() || session.Usage.Reports > 0 && (grantor.requests.IsPending() || !session.mayGrantLease())
}

// updateHolderRow records who may hold a lease, so that a later leader knows whom to wait for.
func (session *Session) updateHolderRow() {
	endpoint, grantor := session.endpoint, &session.grantor
	switch {
	case session.Usage.Reports > 0 && !grantor.isHolder:
		endpoint.Log.SetLeaseHolder(session.Peer, true)
		grantor.isHolder, grantor.holderBatch, grantor.lastNeededAt = true, endpoint.Log.GetWriteBatch(), endpoint.now
	case session.Usage.Reports > 0 || !grantor.lowerings.IsEmpty() || !endpoint.hasTakenOver:
		grantor.lastNeededAt = endpoint.now
	case grantor.isHolder && endpoint.now-grantor.lastNeededAt >= holderIdleTimeout:
		endpoint.Log.SetLeaseHolder(session.Peer, false)
		grantor.isHolder = false
	}
}

func (session *Session) mayGrantLease() bool {
	grantor := &session.grantor
	return session.Usage.Reports > 0 && grantor.isHolder &&
		(session.endpoint.Log.GetCommittedBatch() >= grantor.holderBatch || failpoint.IsEnabled("lease_before_holder_commit"))
}

// fillLeaseFields takes only a complete packet, so that no lease overtakes a lowered floor.
func (session *Session) fillLeaseFields(packet *protocol.StreamPacket) {
	endpoint, grantor := session.endpoint, &session.grantor
	// The shard that this one replaces may still run, and has no holder rows here. The peer's packets prove that it renews no lease.
	if !endpoint.Log.IsFrozen() || endpoint.now-session.firstHeardAt >= floor.MaxRelianceDuration {
		packet.FloorAck, _ = grantor.floorAcks.GetConfirmed()
		packet.BoundAck, _ = grantor.boundAcks.GetConfirmed()
	}
	packet.NeedsFloorAck, packet.NeedsBoundAck = grantor.lowerings.NeedsFloorAck(), grantor.lowerings.NeedsBoundAck()
	if grantor.echoedRequest = 0; !session.mayGrantLease() {
		return
	}
	request, arrivedAt := grantor.requests.GetConfirmed()
	packet.LeaseStart, packet.LeaseDuration = request, session.getLeaseDuration()
	if session.IsLocal && !failpoint.IsEnabled("bound_outlives_its_floors") {
		input := endpoint.getOldestInput()
		packet.LeaseDuration, packet.InputAge = min(packet.LeaseDuration, input.endsAt-endpoint.now), endpoint.now-input.reportedAt
	}
	grantor.echoedRequest, grantor.leaseEndsAt = request, max(grantor.leaseEndsAt, arrivedAt+session.getLeaseDuration())
}
