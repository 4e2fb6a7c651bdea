package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// minLayoutInterval limits the reads that ids of unknown shards cause.
	minLayoutInterval = 250 * time.Millisecond
	layoutTimeout     = layoutInterval / 2
)

// shardMap is immutable. A successor only appends sites and shards, and keeps the routes and selectors.
type shardMap struct {
	// layout is only what routes an id to its shard. servingLayout is the part that new ids may name.
	layout, servingLayout *topology.Cluster
	// servingVersion exceeds that of layout if the node's configuration was out of date.
	servingVersion uint32
	// shards is indexed by site, then by shard, and selectors by site.
	shards    [][]*shardRoute
	selectors []*shardSelector
}

func parseLayout(cluster Cluster) (*topology.Cluster, error) {
	layout := &topology.Cluster{}
	for _, described := range cluster.Sites {
		site := topology.Site{Name: described.Name, ShardCount: described.ShardCount, BrokerCount: described.BrokerCount}
		for _, shard := range cluster.Shards {
			switch {
			case shard.Site != site.Name:
			case shard.Index == 0:
				site.MapVersion = shard.MapVersion
			case shard.MapVersion > site.MapVersion:
				site.AddedShards = append(site.AddedShards, topology.AddedShard{MapVersion: shard.MapVersion})
			}
		}
		if count := site.GetInitialShardCount(); count < 1 || site.BrokerCount < 0 || site.BrokerCount > count {
			return nil, fmt.Errorf("escrowd: site=%q has shard_count=%d and broker_count=%d", site.Name, site.ShardCount, site.BrokerCount)
		}
		layout.Sites = append(layout.Sites, site)
	}
	if layout.GetInitialSiteCount() == 0 || !slices.IsSortedFunc(layout.Sites, func(left, right topology.Site) int { return int(left.MapVersion) - int(right.MapVersion) }) {
		return nil, fmt.Errorf("escrowd: the sites of cluster=%q are not in the order of their map_version, from 0", cluster.ID)
	}
	for _, described := range cluster.Shards { // They are in ascending order.
		if shard, found := layout.FindShard(described.Name); found && described.Incarnation > 0 && described.Incarnation <= topology.MaxRecoveryCount {
			layout.Recoveries = append(layout.Recoveries, make([]topology.Recovery, max(int(described.Incarnation)-len(layout.Recoveries), 0))...)
			recovery := &layout.Recoveries[described.Incarnation-1]
			recovery.Shards = append(recovery.Shards, topology.RecoveredShard{Shard: shard})
		}
	}
	return layout, nil
}

// extendMap ignores a layout that is older than the known one.
func (router *router) extendMap(previous shardMap, layout *topology.Cluster, servingVersion uint32) shardMap {
	if previous.layout != nil && slices.ContainsFunc(previous.layout.ListShards(), func(shard topology.ShardID) bool {
		return !layout.HasShard(shard) || layout.CountRecoveries() < previous.layout.CountRecoveries()
	}) {
		layout = previous.layout
	}
	next := shardMap{layout: layout, servingVersion: max(previous.servingVersion, servingVersion), shards: slices.Clone(previous.shards), selectors: slices.Clip(previous.selectors)}
	next.servingLayout = layout.LimitToMapVersion(max(next.servingVersion, layout.Sites[router.siteIndex].MapVersion))
	for siteIndex, site := range layout.Sites {
		if siteIndex == len(next.shards) {
			next.shards, next.selectors = append(next.shards, nil), append(next.selectors, &shardSelector{router: router, siteIndex: siteIndex})
		}
		shards := slices.Clip(next.shards[siteIndex])
		for index := len(shards); index < site.ShardCount; index++ {
			shards = append(shards, &shardRoute{siteIndex: siteIndex, index: index, retries: newRetryQueue(site.ShardCount), completionRetries: newRetryQueue(site.ShardCount)})
		}
		next.shards[siteIndex] = shards
		for index, shard := range shards {
			shard.idPrefix.Store(new(layout.FormatIDPrefix(topology.MakeShardID(siteIndex, index))))
		}
	}
	return next
}

// findShard reads the layout again before it rejects an id, whose site or shard may have just been added.
func (client *Client) findShard(ctx context.Context, id string) (*shardRoute, error) {
	if shard, err := client.router.findShard(id); err == nil {
		return shard, nil
	}
	_, readErr := client.readLayout(ctx)
	switch shard, err := client.router.findShard(id); {
	case err == nil:
		return shard, nil
	case readErr != nil:
		return nil, makeUnavailableError("home_unreachable", "%v, but the layout may be out of date: %v", err, readErr)
	case errors.Is(err, topology.ErrUnknownIncarnation):
		return nil, makeUnavailableError("home_unreachable", "%v", err)
	default:
		return nil, makeInvalidRequestError("%v", err)
	}
}

// readLayout shares the result of a read that is in progress or has just ended.
func (client *Client) readLayout(ctx context.Context) (Cluster, error) {
	router := client.router
	select {
	case router.layoutLock <- struct{}{}:
		defer func() { <-router.layoutLock }()
	case <-ctx.Done():
		return Cluster{}, ctx.Err()
	}
	if readClock() < router.nextLayoutAt {
		return router.lastCluster, router.layoutErr
	}
	ctx, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	cluster, err := client.GetCluster(ctx)
	if err == nil {
		err = router.updateNodes(cluster)
	}
	if table := router.table.Load(); err == nil && table.servingVersion > table.layout.GetMapVersion() {
		err = fmt.Errorf("the configuration of node=%q lacks map_version=%d", cluster.Node, table.servingVersion)
	}
	router.nextLayoutAt, router.lastCluster, router.layoutErr = readClock()+minLayoutInterval, cluster, err
	return cluster, err
}
