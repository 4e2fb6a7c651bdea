package node

import (
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// fastShardLifetime saves a loop iteration for most new ids. It is far shorter than a failover.
const fastShardLifetime = 20 * time.Millisecond

type fastShardCache struct {
	mutex  sync.Mutex
	shards []topology.ShardID
	readAt time.Time
}

// ListFastShards returns a recent result of engine.Engine.ListFastShards, which the caller must not modify.
func (node *Node) ListFastShards() []topology.ShardID {
	cache := &node.fastShards
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.readAt) >= fastShardLifetime {
		if !node.runOnLoop(func() { cache.shards = node.engine.ListFastShards() }) {
			cache.shards = []topology.ShardID{topology.MakeShardID(node.config.Node.GetSiteIndex(), 0)}
		}
		cache.readAt = time.Now()
	}
	return cache.shards
}
