package engine

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// An id is bound to its shard, so a node must know which shards refuse new ids before it makes one. So must a pool's
// origin, because its brokers store the pool at every space level.
const (
	lowSpaceNoticeInterval = time.Second
	// lowSpaceNoticeLifetime covers a lost notice. No message reports the end of a shortage.
	lowSpaceNoticeLifetime = 3 * lowSpaceNoticeInterval
)

func (leader *leader) isSpaceLow() bool {
	return leader.leadership.GetSpaceLevel() > protocol.SpaceSufficient
}

func (engine *Engine) announceLowSpace(leader *leader) {
	if engine.now.Monotonic < leader.nextSpaceNoticeAt || !leader.isSpaceLow() {
		return
	}
	leader.nextSpaceNoticeAt = engine.now.Monotonic + lowSpaceNoticeInterval
	// IsServing stays unset, because an unsolicited notice does not prove that this node receives the other's messages.
	shard, config := leader.leadership.GetShard(), &engine.config
	notice := protocol.LeaderNotice{Shard: shard, Node: config.Node, Term: leader.leadership.GetTerm(), IsHalted: leader.IsHalted(), IsSpaceLow: true}
	sendNotice := func(node topology.NodeID) {
		packet := engine.packets.getPacket(node)
		packet.LeaderNotices = append(packet.LeaderNotices, notice)
	}
	for index := range config.Cluster.Sites[shard.GetSiteIndex()].Nodes {
		if node := topology.MakeNodeID(shard.GetSiteIndex(), index); node != config.Node && !config.Cluster.GetNode(node).IsRemoved() {
			sendNotice(node)
		}
	}
	for _, peer := range leader.remotePeers {
		sendNotice(engine.directory.getRoute(peer).node)
	}
}

// recordRemotePeer adds the sender of a transfer from another site to the recipients of announceLowSpace.
func (leader *leader) recordRemotePeer(envelope *protocol.Envelope) {
	if (len(envelope.Transfers) > 0 || envelope.Stream != nil) && envelope.From.GetSiteIndex() != envelope.To.GetSiteIndex() && !slices.Contains(leader.remotePeers, envelope.From) {
		leader.remotePeers = append(leader.remotePeers, envelope.From)
	}
}

func (engine *Engine) recordLowSpace(notice protocol.LeaderNotice) {
	if notice.IsSpaceLow {
		engine.lowSpaceDeadlines[notice.Shard] = engine.now.Monotonic + lowSpaceNoticeLifetime
	}
}

// isSpaceLow is false for a shard of another site, unless a shard that this node leads is among its remotePeers.
func (engine *Engine) isSpaceLow(shard topology.ShardID) bool {
	if leader := engine.findLeader(shard); leader != nil {
		return leader.isSpaceLow()
	}
	expiresAt, found := engine.lowSpaceDeadlines[shard]
	return found && engine.now.Monotonic < expiresAt
}
