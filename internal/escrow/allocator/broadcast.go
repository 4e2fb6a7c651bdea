package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// broadcast is a notice that the origin repeats until every other shard has replied.
type broadcast struct {
	// pendingShards is in ascending order.
	pendingShards []topology.ShardID
	retryAt       time.Duration
}

func (allocator *Allocator) newBroadcast() broadcast {
	started := broadcast{pendingShards: allocator.Cluster.ListShards()}
	started.recordReply(allocator.shard)
	return started
}

func (broadcast *broadcast) recordReply(from topology.ShardID) {
	broadcast.pendingShards = slices.DeleteFunc(broadcast.pendingShards, func(shard topology.ShardID) bool { return shard == from })
}

func (broadcast *broadcast) isFinished() bool { return len(broadcast.pendingShards) == 0 }

func (broadcast *broadcast) listPendingSites(cluster *topology.Cluster) []string {
	var names []string
	for _, shard := range broadcast.pendingShards {
		names = append(names, cluster.Sites[shard.GetSiteIndex()].Name)
	}
	return slices.Compact(names)
}

// repeatBroadcast sends notice to the pending shards if that is due, and returns the next deadline.
func (allocator *Allocator) repeatBroadcast(broadcast *broadcast, notice protocol.PoolNotice) time.Duration {
	if now := allocator.now.Monotonic; now >= broadcast.retryAt {
		broadcast.retryAt = retry.Align(now + retry.Interval)
		for _, shard := range broadcast.pendingShards {
			if allocator.outbox.IsReachable(shard) {
				allocator.sendPoolNotice(shard, notice)
			}
		}
	}
	return broadcast.retryAt
}
