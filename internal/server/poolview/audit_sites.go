package poolview

import (
	"crypto/rand"
	"sync"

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
}

// sumSites audits pools on every shard of the returned cluster, with one request per site.
func (view *View) sumSites(pools []string) (sums []protocol.AuditSum, audited *topology.Cluster, isMapCurrent bool) {
	isMapCurrent = view.backend.ReadAllShards(func(cluster *topology.Cluster) {
		sources := &siteSources{view: view, selectors: view.getReaders(cluster).selectors, pools: pools}
		for range pools {
			sources.parts = append(sources.parts, make([]protocol.AuditSum, len(cluster.Sites)))
		}
		sums, audited = sumConsistentCut(sources, len(cluster.Sites), len(pools)), cluster
	})
	return sums, audited, isMapCurrent
}

func (sources *siteSources) readParts(poolIndexes [][]int) {
	var group sync.WaitGroup
	for siteIndex, indexes := range poolIndexes {
		if len(indexes) > 0 {
			group.Go(func() {
				for position, sum := range sources.view.auditSite(sources.selectors[siteIndex], selectPools(sources.pools, indexes)) {
					sources.parts[indexes[position]][siteIndex] = sum
				}
			})
		}
	}
	group.Wait()
}

// auditSite reads the site's shards directly if its aggregator fails, so that a failed shard hides no other.
func (view *View) auditSite(selector *aggregatorSelector, pools []string) []protocol.AuditSum {
	shard, recordFailure := selector.selectShard()
	request := protocol.Request{Operation: protocol.OperationReadSite, Query: &protocol.Query{Shard: shard, Pools: pools, AuditID: rand.Text()}}
	if response := executeWithin(view.backend, siteAuditTimeout, request)[0]; response.Code == protocol.CodeOK && len(response.Report.Audits) == len(pools) {
		return response.Report.Audits
	}
	recordFailure()
	return sumShards(view.backend, remoteTimeout, selector.siteIndex, pools)
}

func (sources *siteSources) addParts(builder *sumBuilder, poolIndex int) {
	for siteIndex := range sources.parts[poolIndex] {
		builder.addSum(&sources.parts[poolIndex][siteIndex])
	}
}

func (sources *siteSources) findSource(shard topology.ShardID) (int, bool) {
	return shard.GetSiteIndex(), shard.GetSiteIndex() < len(sources.selectors)
}
