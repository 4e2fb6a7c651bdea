package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// route is what this node knows about one shard's leader.
type route struct {
	shard topology.ShardID
	node  topology.NodeID
	term  uint64
	routeProbe
	// deliveredThrough is the send time of the last message that the leader is known to have received.
	deliveredThrough time.Duration
	// respondedThrough is that of the last one whose response, if it has any, no longer waits for a commit.
	respondedThrough time.Duration
	// echoedTime is the value for protocol.Envelope.EchoedTime.
	echoedTime time.Duration
	// hasStarted is set once a leader has reported that the shard is serving or halted.
	hasStarted bool
	isHalted   bool
	// promptCallStart is the start of the newest forwarded call whose response took less than timing.CallResendInterval.
	promptCallStart time.Duration
	// closedRefusalCount is from the last protocol.CodeStaleCall.
	closedRefusalCount uint64
	// activeCount is the number of calls that hold an active slot of the shard.
	activeCount int
	// admission limits pendingCount, the number of calls with an id that this node has at the shard.
	pendingCount int
	admission    admission
}

// directory finds shard leaders. A new leader tells only its own site. Other nodes find out on
// demand, by probing that site when the shard stops responding, so a failover costs no broadcast.
type directory struct {
	prober
	routes map[topology.ShardID]*route
}

func newDirectory(engine *Engine) *directory {
	return &directory{prober: prober{engine: engine}, routes: map[topology.ShardID]*route{}}
}

func (directory *directory) getRoute(shard topology.ShardID) *route {
	found := directory.routes[shard]
	if found == nil {
		found = &route{shard: shard, node: directory.engine.config.Cluster.GetPreferredLeader(shard), routeProbe: routeProbe{awaitingSince: deadline.Never}}
		directory.routes[shard] = found
	}
	return found
}

func (directory *directory) handleNotice(notice protocol.LeaderNotice) {
	cluster := directory.engine.config.Cluster
	if recoveryNumber, _ := protocol.SplitTerm(notice.Term); !cluster.HasShard(notice.Shard) || notice.Term > 0 && recoveryNumber < cluster.GetRecoveryNumber(notice.Shard) {
		return
	}
	route := directory.getRoute(notice.Shard)
	// The known term can be that of a group which ran on the wrong disks and is gone.
	isReplacement := notice.IsServing && (notice.Term < route.term || notice.Node != route.node) && route.probeCount >= suspectedProbeCount
	if failpoint.IsEnabled("route_keeps_highest_term") {
		isReplacement = false
	}
	if notice.Term > route.term || isReplacement {
		if notice.Node != route.node && notice.Shard.GetSiteIndex() == directory.engine.config.Node.GetSiteIndex() {
			directory.engine.replicas.ReportLeaderChange()
		}
		hasMoved := notice.Node != route.node || route.term != 0
		route.node, route.term, route.echoedTime = notice.Node, notice.Term, 0
		if hasMoved {
			route.clearEvidence()
			directory.engine.router.resendCalls(notice.Shard)
		}
	}
	route.isHalted = notice.IsHalted || (route.isHalted && !notice.IsServing)
	route.hasStarted = route.hasStarted || notice.IsHalted
	if notice.IsServing && notice.Term == route.term && notice.Node == route.node {
		directory.recordReply(route)
	}
}

// recordDelivery reports whether sentAt is news. A time in the future is from an earlier process.
func (route *route) recordDelivery(now, sentAt, outputDelay time.Duration) bool {
	if sentAt > now {
		return false
	}
	if route.respondedThrough = max(route.respondedThrough, sentAt-outputDelay); sentAt <= route.deliveredThrough {
		return false
	}
	route.deliveredThrough, route.roundTrip = sentAt, min(route.roundTrip, now-sentAt)
	return true
}

// recordRoundTrip handles a notice in the response to a query that was sent at queriedAt.
func (directory *directory) recordRoundTrip(notice protocol.LeaderNotice, queriedAt time.Duration) {
	now, route := directory.engine.now.Monotonic, directory.routes[notice.Shard]
	if route != nil && notice.IsServing && notice.Node == route.node && route.recordDelivery(now, queriedAt, notice.OutputDelay) {
		route.roundTrip = min(now-queriedAt, maxLeaderRoundTrip)
		route.roundTripExpiresAt = now + 2*route.roundTrip
	}
}

func (directory *directory) handleEnvelope(from topology.NodeID, envelope *protocol.Envelope) {
	if !directory.engine.config.Cluster.HasShard(envelope.From) {
		return
	}
	route := directory.getRoute(envelope.From)
	isReply := route.recordDelivery(directory.engine.now.Monotonic, envelope.EchoedTime, envelope.OutputDelay)
	directory.handleNotice(protocol.LeaderNotice{Shard: envelope.From, Node: from, Term: envelope.Term, IsServing: isReply})
	if envelope.Term == route.term {
		route.echoedTime = envelope.SentAt
	}
}

// describeLeader returns the best local knowledge of a shard's leader.
func (directory *directory) describeLeader(shard topology.ShardID) protocol.LeaderNotice {
	engine := directory.engine
	if leader := engine.findLeader(shard); leader != nil {
		notice := protocol.LeaderNotice{
			Shard: shard, Node: engine.config.Node, Term: leader.leadership.GetTerm(), IsServing: leader.IsServing(), IsHalted: leader.IsHalted(),
			OutputDelay: leader.GetOutputDelay(engine.now.Monotonic),
		}
		if notice.IsServing {
			notice.MapVersion = leader.GetMapVersion()
		}
		return notice
	}
	if node, term, found := engine.replicas.GetLeader(shard); found && node != engine.config.Node {
		directory.handleNotice(protocol.LeaderNotice{Shard: shard, Node: node, Term: term})
	}
	notice := protocol.LeaderNotice{Shard: shard, Node: engine.config.Cluster.GetPreferredLeader(shard), IsHalted: engine.replicas.IsHalted(shard)}
	if route := directory.routes[shard]; route != nil {
		notice.Node, notice.Term = route.node, route.term
	}
	return notice
}

func (directory *directory) sendNotice(to topology.NodeID, shard topology.ShardID) {
	notice := directory.describeLeader(shard)
	packet := directory.engine.packets.getPacket(to)
	if count := len(packet.LeaderNotices); count == 0 || packet.LeaderNotices[count-1] != notice {
		packet.LeaderNotices = append(packet.LeaderNotices, notice)
	}
}

func (directory *directory) announceLeadership(shard topology.ShardID) {
	config := &directory.engine.config
	directory.handleNotice(directory.describeLeader(shard))
	directory.engine.router.resendCalls(shard)
	directory.engine.router.executeStandbyRequests(shard)
	for index := range config.Cluster.Sites[shard.GetSiteIndex()].Nodes {
		if node := topology.MakeNodeID(shard.GetSiteIndex(), index); node != config.Node {
			directory.sendNotice(node, shard)
		}
	}
}
