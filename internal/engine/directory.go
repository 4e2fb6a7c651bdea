package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// firstProbeDelay is longer than an inter-site round trip and shorter than an election.
	firstProbeDelay = 250 * time.Millisecond
	probeInterval   = 50 * time.Millisecond
	// Only every leaderProbePeriod-th probe goes to the silent node itself. If it is silent for lack of
	// CPU, each probe makes that worse, and every peer sends them.
	leaderProbePeriod = 5
	// A shard is unreachable after this many unanswered probes, about 1 s. Counting probes instead of
	// time keeps a node that was itself paused from blaming its peers.
	unreachableProbeCount    = 15
	unreachableProbeInterval = 250 * time.Millisecond
	suspectedProbeCount      = 5
	// verifyInterval limits the probes of a shard that answers them.
	verifyInterval = time.Second
	// probeLifetime is how long probing continues after the last use of a route.
	probeLifetime = 10 * time.Second
)

// route is what this node knows about one shard's leader.
type route struct {
	shard topology.ShardID
	node  topology.NodeID
	term  uint64
	// awaitingSince is the time of the oldest unanswered message, or deadline.Never.
	awaitingSince time.Duration
	usedAt        time.Duration
	verifyAt      time.Duration
	probeCount    int
	isScheduled   bool
	// hasStarted is set once a leader has reported that the shard is serving or halted.
	hasStarted bool
	isHalted   bool
	// admission limits pendingCount, the number of calls with an id that this node has at the shard.
	pendingCount int
	admission    admission
}

// directory finds shard leaders. A new leader tells only its own site. Other nodes find out on
// demand, by probing that site when the shard falls silent, so a failover costs no broadcast.
type directory struct {
	engine *Engine
	routes map[topology.ShardID]*route
	probes deadline.Queue[*route]
}

func newDirectory(engine *Engine) *directory {
	return &directory{engine: engine, routes: map[topology.ShardID]*route{}}
}

func (directory *directory) getRoute(shard topology.ShardID) *route {
	found := directory.routes[shard]
	if found == nil {
		found = &route{shard: shard, node: shard.GetPreferredNode(), awaitingSince: deadline.Never}
		directory.routes[shard] = found
	}
	return found
}

func (directory *directory) isReachable(route *route) bool {
	route.usedAt = directory.engine.now.Monotonic
	return route.probeCount < unreachableProbeCount
}

// expectReply starts probing unless the shard answers soon.
func (directory *directory) expectReply(route *route) {
	now := directory.engine.now.Monotonic
	route.usedAt, route.awaitingSince = now, min(route.awaitingSince, now)
	if !route.isScheduled {
		route.isScheduled = true
		directory.probes.Set(route, now+firstProbeDelay)
	}
}

// verifyRoute starts probing at once, unless that is in progress or was done recently.
func (directory *directory) verifyRoute(route *route) {
	now := directory.engine.now.Monotonic
	route.usedAt = now
	if route.awaitingSince == deadline.Never && now >= route.verifyAt {
		route.awaitingSince, route.verifyAt, route.isScheduled = now-firstProbeDelay, now+verifyInterval, true
		directory.probes.Set(route, now)
	}
}

func (route *route) resetProbing() { route.awaitingSince, route.probeCount = deadline.Never, 0 }

func (directory *directory) handleNotice(notice protocol.LeaderNotice) {
	if !directory.engine.config.Cluster.HasShard(notice.Shard) {
		return
	}
	route := directory.getRoute(notice.Shard)
	// The known term can be that of a group which ran on the wrong disks and is gone.
	isReplacement := notice.IsServing && (notice.Term < route.term || notice.Node != route.node) && route.probeCount >= suspectedProbeCount
	if notice.Term > route.term || (isReplacement && !failpoint.IsEnabled("route_keeps_highest_term")) {
		hasMoved := notice.Node != route.node || route.term != 0
		route.node, route.term, route.probeCount = notice.Node, notice.Term, 0
		if hasMoved {
			directory.engine.router.resendCalls(notice.Shard)
		}
	}
	route.isHalted = notice.IsHalted || (route.isHalted && !notice.IsServing)
	route.hasStarted = route.hasStarted || notice.IsHalted
	if notice.IsServing && notice.Term == route.term && notice.Node == route.node {
		route.hasStarted = true
		route.resetProbing()
	}
}

// describeLeader returns the best local knowledge of a shard's leader.
func (directory *directory) describeLeader(shard topology.ShardID) protocol.LeaderNotice {
	engine := directory.engine
	if leader := engine.findLeader(shard); leader != nil {
		return protocol.LeaderNotice{
			Shard: shard, Node: engine.config.Node, Term: leader.leadership.GetTerm(), IsServing: leader.IsServing(), IsHalted: leader.IsHalted(),
		}
	}
	if node, term, found := engine.host.GetLeader(shard); found && node != engine.config.Node {
		directory.handleNotice(protocol.LeaderNotice{Shard: shard, Node: node, Term: term})
	}
	notice := protocol.LeaderNotice{Shard: shard, Node: shard.GetPreferredNode(), IsHalted: engine.host.IsHalted(shard)}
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

func (directory *directory) advance() {
	now := directory.engine.now.Monotonic
	for {
		route, isDue := directory.probes.PopDue(now)
		if !isDue {
			return
		}
		switch {
		case route.awaitingSince == deadline.Never || now-route.usedAt > probeLifetime:
			route.isScheduled = false
			route.resetProbing()
		case now < route.awaitingSince+firstProbeDelay:
			directory.probes.Set(route, route.awaitingSince+firstProbeDelay)
		default:
			directory.probes.Set(route, deadline.AlignUp(now+1, directory.sendProbe(route)))
		}
	}
}

// sendProbe asks the presumed leader, or another node of its site that may know of a new one. It
// returns the interval to the next probe.
func (directory *directory) sendProbe(route *route) time.Duration {
	directory.handleNotice(directory.describeLeader(route.shard))
	interval, isLeaderDue := probeInterval, route.probeCount%leaderProbePeriod == 0
	if route.probeCount >= unreachableProbeCount {
		interval, isLeaderDue = unreachableProbeInterval, true
	}
	if isLeaderDue {
		directory.sendQuery(route.node, route.shard)
	}
	// In the local site too: after restarts, only the shard's replicas may know its leader.
	if route.probeCount > 0 {
		if informant := directory.selectInformant(route, interval); informant != route.node {
			directory.sendQuery(informant, route.shard)
		}
	}
	if route.probeCount++; route.probeCount < unreachableProbeCount {
		return probeInterval
	}
	return unreachableProbeInterval
}

// selectInformant returns a node to ask about a route's leader. It changes with each interval, and
// is the same for a site's routes, so that their queries share a packet.
func (directory *directory) selectInformant(route *route, interval time.Duration) topology.NodeID {
	engine, siteIndex := directory.engine, route.shard.GetSiteIndex()
	nodeCount := len(engine.config.Cluster.Sites[siteIndex].Nodes)
	index := (engine.config.Node.GetIndex() + int(engine.now.Monotonic/interval)) % nodeCount
	if index == route.node.GetIndex() {
		index = (index + 1) % nodeCount
	}
	return topology.MakeNodeID(siteIndex, index)
}

func (directory *directory) sendQuery(to topology.NodeID, shard topology.ShardID) {
	if to != directory.engine.config.Node {
		packet := directory.engine.packets.getPacket(to)
		packet.LeaderQueries = append(packet.LeaderQueries, shard)
	}
}
