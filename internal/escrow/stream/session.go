package stream

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/floor"
)

// Status is what the links of a session have in common.
type Status struct {
	// IsLeased is set while the peer's reports stand. Safety depends on it, and only progress on the others.
	IsLeased bool
	// IsHeard is set while the peer's queries and demands stand.
	IsHeard     bool
	IsReachable bool
	// Substitute is the shard that does the peer's work as a broker. It is the peer, unless that is suspected.
	Substitute topology.ShardID
}

// Usage counts a session's links by their state. The links keep it current.
type Usage struct {
	Queries, PeerQueries int32
	// These count the reports that need a lease.
	Reports, PeerReports int32
}

// Session is the state of one pair of shards, for all pools and one term of this shard.
type Session struct {
	Peer    topology.ShardID
	IsLocal bool
	Status
	Usage Usage
	// RoundTrip is the shortest recent time from a packet to its reply.
	RoundTrip time.Duration

	endpoint *Endpoint
	peerTerm uint64
	sender   sender
	receiver receiver
	held     heldLease
	grantor  grantor

	firstHeardAt, heardAt, sentAt, heartbeatAt, replyAt time.Duration
	// probeSequence is the packet whose reply measures RoundTrip, or 0.
	probeSequence    uint64
	probeSentAt      time.Duration
	isActive, isBusy bool
}

// heldLease is from the last accepted packet. endsAt is 0 if that had none.
type heldLease struct{ endsAt, reportedAt time.Duration }

// AddLink makes the session responsible for a new link. One that was removed must not be added again.
func (session *Session) AddLink(link Link) { session.sender.addLink(link) }

// TryRemoveLink forgets a link that has no state, and reports false if the peer has yet to learn that.
func (session *Session) TryRemoveLink(link Link) bool {
	isDelivered := session.IsDelivered(link)
	if !isDelivered && session.IsReachable {
		return false
	}
	if session.sender.removeLink(link); !isDelivered && link.GetCursor().sequence > 0 {
		session.sender.restart()
	}
	return true
}

// QueueLink makes the next packet have the link's record.
func (session *Session) QueueLink(link Link) {
	session.sender.queueLink(link)
	session.activate()
}

// SetAwaited marks a link whose last record needs one in response. A peer's leader can accept a record and lose it in a
// failover, which only heartbeats reveal. The link must be queued, or in Link.AppendRecord, when isAwaited is set.
func (session *Session) SetAwaited(link Link, isAwaited bool) {
	session.sender.setAwaited(link.GetCursor(), isAwaited)
}

// IsDelivered reports whether the peer has the link's latest record.
func (session *Session) IsDelivered(link Link) bool {
	return session.sender.isDelivered(link.GetCursor())
}

// WasDelivered reports whether the peer has the link's last record that was sent.
func (session *Session) WasDelivered(link Link) bool {
	return link.GetCursor().sequence != 0 && link.GetCursor().sequence <= session.sender.delivered
}

// GetReportTime returns a time after which the peer's reports were current. It requires IsLeased.
func (session *Session) GetReportTime() time.Duration { return session.held.reportedAt }

func (session *Session) activate() {
	if !session.isBusy {
		session.isBusy, session.endpoint.busySessions = true, append(session.endpoint.busySessions, session)
	}
	if !session.isActive {
		session.isActive, session.endpoint.activeSessions = true, append(session.endpoint.activeSessions, session)
		session.endpoint.nextTickAt = min(session.endpoint.nextTickAt, session.endpoint.getTickAfterNow())
	}
}

// needsHeartbeats is true while the shard waits for the peer, or holds its lease.
func (session *Session) needsHeartbeats() bool {
	return session.Usage.Queries+session.Usage.PeerReports > 0 || session.sender.awaitsPeer() || !session.grantor.lowerings.IsEmpty()
}

func (session *Session) isIdle() bool {
	return !session.needsHeartbeats() && len(session.sender.queue) == 0 && session.replyAt == deadline.Never &&
		(session.Usage.PeerQueries == 0 || !session.IsHeard) && session.grantor.isIdle()
}

func (session *Session) setStatus(status Status) {
	if status != session.Status {
		session.Status = status
		session.reviewLinks()
	}
}

func (session *Session) reviewLinks() {
	if session.Usage != (Usage{}) {
		for _, link := range session.sender.links {
			link.HandleSessionChange()
		}
	}
}

func (session *Session) setLease(lease heldLease) {
	status := session.Status
	if session.held, status.IsLeased = lease, lease.endsAt > session.endpoint.now; status.IsLeased {
		session.endpoint.nextExpiryAt = min(session.endpoint.nextExpiryAt, lease.endsAt)
	}
	session.setStatus(status)
}

// pollDetector follows the failure detector, which reports no events.
func (session *Session) pollDetector() {
	endpoint, status := session.endpoint, session.Status
	session.adoptTerm(endpoint.Detector.GetLeaderTerm(session.Peer))
	status.IsLeased, status.IsHeard = session.IsLeased, endpoint.now-session.heardAt < silenceTimeout
	if status.IsReachable = endpoint.Detector.IsReachable(session.Peer); status.IsReachable && !session.IsReachable {
		session.rewind()
	}
	if status.Substitute = session.Peer; session.Usage.Queries > 0 {
		status.Substitute = endpoint.SelectSubstitute(session.Peer)
	}
	session.setStatus(status)
}

func (session *Session) rewind() {
	session.sender.rewind()
	session.heartbeatAt, session.probeSequence = 0, 0
}

// adoptTerm follows a peer's new leader, which has no views and another clock.
func (session *Session) adoptTerm(term uint64) {
	if term <= session.peerTerm {
		return
	}
	if session.peerTerm != 0 {
		session.receiver, session.heartbeatAt, session.probeSequence = receiver{}, 0, 0
		session.grantor.forgetRequests()
		session.setLease(heldLease{})
		session.clearViews()
		session.sender.restart()
	}
	session.peerTerm = term
}

func (session *Session) clearViews() {
	for _, link := range session.sender.links {
		link.ClearView()
	}
}

// receivePacket reports whether the packet's records apply.
func (session *Session) receivePacket(packet *protocol.StreamPacket) (isAccepted bool) {
	endpoint, now := session.endpoint, session.endpoint.now
	isOfOwnTerm := packet.ToTerm == endpoint.Term
	if isOfOwnTerm {
		session.handleReply(packet)
	}
	if session.firstHeardAt == deadline.Never {
		session.firstHeardAt = now
	}
	status := session.Status
	session.heardAt, status.IsHeard = now, true
	session.setStatus(status)
	session.grantor.requests.Record(packet.RequestedAt, now)
	if isAccepted = session.receiver.acceptPacket(packet); isAccepted {
		if packet.Base == 0 {
			session.clearViews()
		}
		var lease heldLease
		if isOfOwnTerm && packet.LeaseStart != 0 {
			lease = heldLease{endpoint.tenure.GetExpiry(packet.LeaseStart, packet.LeaseDuration), packet.LeaseStart - packet.InputAge}
		}
		if session.setLease(lease); packet.IsComplete {
			session.grantor.addAcks(packet, endpoint.round, now)
		}
	}
	switch {
	case session.receiver.rejected == packet.Sequence, packet.NeedsReply && !isOfOwnTerm:
		session.replyAt = now
	case packet.NeedsReply:
		session.replyAt = min(session.replyAt, endpoint.getTickAfterNow())
	}
	return isAccepted
}

func (session *Session) handleReply(packet *protocol.StreamPacket) {
	if session.sender.handleReply(packet) {
		session.heartbeatAt, session.probeSequence = 0, 0
	}
	if grantor := &session.grantor; packet.FloorAck > grantor.floorAck || packet.BoundAck > grantor.boundAck {
		grantor.floorAck, grantor.boundAck = max(grantor.floorAck, packet.FloorAck), max(grantor.boundAck, packet.BoundAck)
		session.endpoint.hasLoweringChange = true
	}
	if session.probeSequence != 0 && session.sender.delivered >= session.probeSequence {
		// A reply may have waited for a tick, so a longer sample counts little.
		sample := session.endpoint.now - session.probeSentAt
		session.RoundTrip, session.probeSequence = min(sample, session.RoundTrip+(sample-session.RoundTrip)/16), 0
	}
}

// getSendTime returns when the next packet is due. An unreachable peer gets only replies.
func (session *Session) getSendTime() time.Duration {
	sendAt := session.replyAt
	switch {
	case !session.IsReachable:
	case len(session.sender.queue) > 0:
		sendAt = 0
	case session.needsHeartbeats():
		sendAt = min(sendAt, session.heartbeatAt)
	}
	if session.IsLocal {
		return max(sendAt, session.sentAt+minLocalPacketInterval)
	}
	return max(sendAt, session.sentAt+minSitePacketInterval)
}

// sendPackets sends every queued record.
func (session *Session) sendPackets() {
	endpoint, now := session.endpoint, session.endpoint.now
	needsReply := len(session.sender.queue) > 0 || session.needsHeartbeats() && now >= session.heartbeatAt
	for isComplete := false; !isComplete; {
		packet := &protocol.StreamPacket{ToTerm: session.peerTerm, Delivered: session.receiver.completed, Rejected: session.receiver.rejected}
		if endpoint.buffer = session.sender.fillPacket(packet, endpoint.buffer); now >= endpoint.tenure.GetStart() {
			packet.RequestedAt = now
		}
		if isComplete = packet.IsComplete; isComplete {
			packet.NeedsReply = needsReply
			session.fillLeaseFields(packet)
		}
		endpoint.Send(session.Peer, packet)
	}
	if session.sentAt, session.replyAt = now, deadline.Never; !needsReply {
		return
	}
	session.heartbeatAt = deadline.AlignUp(now+session.getHeartbeatInterval()-tickInterval/2, tickInterval)
	if now < endpoint.tenure.GetStart() {
		session.heartbeatAt = endpoint.tenure.GetStart() // This packet has requested no lease.
	}
	if session.probeSequence == 0 {
		session.probeSequence, session.probeSentAt = session.sender.sequence, now
	}
}

func (session *Session) getHeartbeatInterval() time.Duration {
	if session.IsLocal {
		return timing.UrgentRetryInterval
	}
	return timing.RetryInterval
}

func (session *Session) getLeaseDuration() time.Duration {
	if session.IsLocal {
		return floor.MemberLeaseDuration
	}
	return floor.SiteLeaseDuration
}
