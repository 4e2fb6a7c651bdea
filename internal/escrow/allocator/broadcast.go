package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// broadcast is a notice that a shard repeats until every other shard has replied.
type broadcast struct {
	sender *leader
	// pendingShards is in ascending order, and has the shards of mapVersion that have not replied.
	pendingShards []topology.ShardID
	mapVersion    uint32
	retryAt       time.Duration
}

func (leader *leader) newBroadcast() broadcast {
	started := broadcast{sender: leader, pendingShards: leader.Cluster.LimitToMapVersion(0).ListShards()}
	started.includeAddedShards()
	started.recordReply(leader.shard)
	return started
}

// includeAddedShards follows the sender's map version, as far as its node's configuration lists the shards.
func (broadcast *broadcast) includeAddedShards() {
	if broadcast.mapVersion == broadcast.sender.GetMapVersion() {
		return
	}
	cluster := broadcast.sender.Cluster.LimitToMapVersion(broadcast.sender.GetMapVersion())
	for _, shard := range cluster.ListShards() {
		if cluster.GetShardMapVersion(shard) > broadcast.mapVersion {
			broadcast.pendingShards = append(broadcast.pendingShards, shard)
		}
	}
	slices.Sort(broadcast.pendingShards)
	broadcast.mapVersion = cluster.GetMapVersion()
}

func (broadcast *broadcast) recordReply(from topology.ShardID) {
	broadcast.pendingShards = slices.DeleteFunc(broadcast.pendingShards, func(shard topology.ShardID) bool { return shard == from })
}

func (broadcast *broadcast) isFinished() bool {
	if failpoint.IsEnabled("broadcast_ignores_map_version") {
		return len(broadcast.pendingShards) == 0
	}
	return len(broadcast.pendingShards) == 0 && broadcast.mapVersion == broadcast.sender.GetMapVersion()
}

func (broadcast *broadcast) listPendingSites(cluster *topology.Cluster) []string {
	var names []string
	for _, shard := range broadcast.pendingShards {
		names = append(names, cluster.Sites[shard.GetSiteIndex()].Name)
	}
	return slices.Compact(names)
}

// completeAsPending responds to a call that is saved, and whose broadcast continues.
func (leader *leader) completeAsPending(waiting *call, broadcast *broadcast) {
	report := &protocol.Report{PendingSites: broadcast.listPendingSites(leader.Cluster)}
	leader.calls.completeCall(waiting, &protocol.Response{Code: protocol.CodeRightsUnreachable, Report: report})
}

// repeatBroadcast sends notice to the pending shards if that is due, and returns the next deadline.
func (leader *leader) repeatBroadcast(broadcast *broadcast, notice protocol.PoolNotice) time.Duration {
	if leader.now.Monotonic >= broadcast.retryAt {
		broadcast.includeAddedShards()
		broadcast.retryAt = leader.notifyReachableShards(broadcast.pendingShards, notice)
	}
	return broadcast.retryAt
}

func (leader *leader) notifyReachableShards(shards []topology.ShardID, notice protocol.PoolNotice) (retryAt time.Duration) {
	for _, shard := range shards {
		if leader.outbox.IsReachable(shard) {
			leader.sendPoolNotice(shard, notice)
		}
	}
	return retry.Align(leader.now.Monotonic + timing.RetryInterval)
}

func (leader *leader) sendPoolNotice(to topology.ShardID, notice protocol.PoolNotice) {
	envelope := leader.outbox.GetDurableEnvelope(to)
	envelope.PoolNotices = append(envelope.PoolNotices, notice)
}
