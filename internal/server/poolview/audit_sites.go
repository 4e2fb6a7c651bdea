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
	view  *View
	pools []string
	// parts is indexed by pool, then by site.
	parts [][]protocol.AuditSum
}

// sumSites audits pools on every shard, with one request per site.
func (view *View) sumSites(pools []string) []protocol.AuditSum {
	sources := &siteSources{view: view, pools: pools}
	for range pools {
		sources.parts = append(sources.parts, make([]protocol.AuditSum, len(view.selectors)))
	}
	return sumConsistentCut(sources, len(view.selectors), len(pools))
}

func (sources *siteSources) readParts(poolIndexes [][]int) {
	var group sync.WaitGroup
	for siteIndex, indexes := range poolIndexes {
		if len(indexes) > 0 {
			group.Go(func() {
				for position, sum := range sources.view.auditSite(siteIndex, selectPools(sources.pools, indexes)) {
					sources.parts[indexes[position]][siteIndex] = sum
				}
			})
		}
	}
	group.Wait()
}

// auditSite reads the site's shards directly if its aggregator fails, so that a failed shard hides no other.
func (view *View) auditSite(siteIndex int, pools []string) []protocol.AuditSum {
	shard, recordFailure := view.selectors[siteIndex].selectShard()
	request := protocol.Request{Operation: protocol.OperationReadSite, Query: &protocol.Query{Shard: shard, Pools: pools, AuditID: rand.Text()}}
	if response := executeWithin(view.backend, siteAuditTimeout, request)[0]; response.Code == protocol.CodeOK && len(response.Report.Audits) == len(pools) {
		return response.Report.Audits
	}
	recordFailure()
	return sumShards(view.backend, remoteTimeout, siteIndex, pools)
}

func (sources *siteSources) addParts(builder *sumBuilder, poolIndex int) {
	for siteIndex := range sources.parts[poolIndex] {
		builder.addSum(&sources.parts[poolIndex][siteIndex])
	}
}

func (*siteSources) findSource(shard topology.ShardID) (int, bool) { return shard.GetSiteIndex(), true }
