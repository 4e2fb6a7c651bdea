package poolview

import (
	"crypto/rand"
	"sync"
	"sync/atomic"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// siteAuditTimeout lets an aggregator report that one of its shards has timed out.
const siteAuditTimeout = siteTimeout * 3 / 2

// siteSources implements auditSources for the sites of the cluster.
type siteSources struct {
	view      *View
	selectors []*aggregatorSelector
	pools     []string
	// parts is indexed by pool, then by site.
	parts [][]protocol.AuditSum
	// isOverloaded is set once an aggregator has refused its part.
	isOverloaded atomic.Bool
}

// sumSites audits pools on every shard, with one request per site.
func (view *View) sumSites(pools []string) (sums []poolSum, isOverloaded bool) {
	sums = make([]poolSum, len(pools))
	isMapCurrent := view.backend.ReadAllShards(func(cluster *topology.Cluster) {
		sources := &siteSources{view: view, selectors: view.getSelectors(cluster), pools: pools}
		for range pools {
			sources.parts = append(sources.parts, make([]protocol.AuditSum, len(cluster.Sites)))
		}
		for index, sum := range sumConsistentCut(sources, len(cluster.Sites), len(pools)) {
			sums[index] = poolSum{AuditSum: sum, cluster: cluster}
		}
		isOverloaded = sources.isOverloaded.Load()
	})
	for index := range sums {
		sums[index].isMapCurrent = isMapCurrent
	}
	return sums, isOverloaded
}

func (sources *siteSources) readParts(poolIndexes [][]int) {
	var group sync.WaitGroup
	for siteIndex, indexes := range poolIndexes {
		if len(indexes) > 0 && !sources.isOverloaded.Load() {
			group.Go(func() {
				response := sources.view.auditSite(sources.selectors[siteIndex], protocol.Query{Pools: selectPools(sources.pools, indexes)})
				if response.Code == protocol.CodeOverloaded {
					sources.isOverloaded.Store(true)
					return
				}
				for position, sum := range response.Report.Audits {
					sources.parts[indexes[position]][siteIndex] = sum
				}
			})
		}
	}
	group.Wait()
}

// auditSite responds with CodeOK or CodeOverloaded. It reads the site's shards directly if its aggregator fails, so that
// a failed shard hides no other, but not after a refusal, which would only add to the load.
func (view *View) auditSite(selector *aggregatorSelector, query protocol.Query) protocol.Response {
	shard, recordFailure := selector.selectShard()
	query.Shard, query.AuditID = shard, rand.Text()
	response := executeWithin(view.backend, siteAuditTimeout, protocol.Request{Operation: protocol.OperationReadSite, Query: &query})[0]
	if response.Code == protocol.CodeOverloaded || response.Code == protocol.CodeOK && len(response.Report.Audits) == len(query.Pools) {
		return response
	}
	recordFailure()
	return protocol.Response{Code: protocol.CodeOK, Report: auditShards(view.backend, remoteTimeout, selector.siteIndex, &query)}
}

func (sources *siteSources) addParts(builder *sumBuilder, poolIndex int) {
	for siteIndex := range sources.parts[poolIndex] {
		builder.addSum(&sources.parts[poolIndex][siteIndex])
	}
}

func (sources *siteSources) findSource(shard topology.ShardID) (int, bool) {
	return shard.GetSiteIndex(), shard.GetSiteIndex() < len(sources.selectors)
}
