package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// An id is bound to its shard, so a node must know which shards refuse new ids before it makes one.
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
	for index := range config.Cluster.Sites[shard.GetSiteIndex()].Nodes {
		if node := topology.MakeNodeID(shard.GetSiteIndex(), index); node != config.Node && !config.Cluster.GetNode(node).IsRemoved() {
			packet := engine.packets.getPacket(node)
			packet.LeaderNotices = append(packet.LeaderNotices, notice)
		}
	}
}

func (engine *Engine) recordLowSpace(notice protocol.LeaderNotice) {
	if notice.IsSpaceLow {
		engine.lowSpaceDeadlines[notice.Shard] = engine.now.Monotonic + lowSpaceNoticeLifetime
	}
}

// isSpaceLow is false for the shards of other sites.
func (engine *Engine) isSpaceLow(shard topology.ShardID) bool {
	if leader := engine.findLeader(shard); leader != nil {
		return leader.isSpaceLow()
	}
	expiresAt, found := engine.lowSpaceDeadlines[shard]
	return found && engine.now.Monotonic < expiresAt
}
