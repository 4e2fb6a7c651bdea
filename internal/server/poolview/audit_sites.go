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

<<<<<<< HEAD
// sumSites audits pools on every shard, with one request per site.
func (view *View) sumSites(pools []string) (sums []protocol.AuditSum, isOverloaded bool) {
	sources := &siteSources{view: view, pools: pools}
	for range pools {
		sources.parts = append(sources.parts, make([]protocol.AuditSum, len(view.selectors)))
	}
	sums = sumConsistentCut(sources, len(view.selectors), len(pools))
	return sums, sources.isOverloaded.Load()
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// sumSites audits pools on every shard, with one request per site.
func (view *View) sumSites(pools []string) []protocol.AuditSum {
	sources := &siteSources{view: view, pools: pools}
	for range pools {
		sources.parts = append(sources.parts, make([]protocol.AuditSum, len(view.selectors)))
	}
	return sumConsistentCut(sources, len(view.selectors), len(pools))
=======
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
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

func (sources *siteSources) readParts(poolIndexes [][]int) {
	var group sync.WaitGroup
	for siteIndex, indexes := range poolIndexes {
		if len(indexes) > 0 && !sources.isOverloaded.Load() {
			group.Go(func() {
<<<<<<< HEAD
				response := sources.view.auditSite(siteIndex, protocol.Query{Pools: selectPools(sources.pools, indexes)})
				if response.Code == protocol.CodeOverloaded {
					sources.isOverloaded.Store(true)
					return
				}
				for position, sum := range response.Report.Audits {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
				for position, sum := range sources.view.auditSite(siteIndex, selectPools(sources.pools, indexes)) {
=======
				for position, sum := range sources.view.auditSite(sources.selectors[siteIndex], selectPools(sources.pools, indexes)) {
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
					sources.parts[indexes[position]][siteIndex] = sum
				}
			})
		}
	}
	group.Wait()
}

<<<<<<< HEAD
// auditSite responds with CodeOK or CodeOverloaded. It reads the site's shards directly if its aggregator fails, so that
// a failed shard hides no other, but not after a refusal, which would only add to the load.
func (view *View) auditSite(siteIndex int, query protocol.Query) protocol.Response {
	shard, recordFailure := view.selectors[siteIndex].selectShard()
	query.Shard, query.AuditID = shard, rand.Text()
	response := executeWithin(view.backend, siteAuditTimeout, protocol.Request{Operation: protocol.OperationReadSite, Query: &query})[0]
	if response.Code == protocol.CodeOverloaded || response.Code == protocol.CodeOK && len(response.Report.Audits) == len(query.Pools) {
		return response
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// auditSite reads the site's shards directly if its aggregator fails, so that a failed shard hides no other.
func (view *View) auditSite(siteIndex int, pools []string) []protocol.AuditSum {
	shard, recordFailure := view.selectors[siteIndex].selectShard()
	request := protocol.Request{Operation: protocol.OperationReadSite, Query: &protocol.Query{Shard: shard, Pools: pools, AuditID: rand.Text()}}
	if response := executeWithin(view.backend, siteAuditTimeout, request)[0]; response.Code == protocol.CodeOK && len(response.Report.Audits) == len(pools) {
		return response.Report.Audits
=======
// auditSite reads the site's shards directly if its aggregator fails, so that a failed shard hides no other.
func (view *View) auditSite(selector *aggregatorSelector, pools []string) []protocol.AuditSum {
	shard, recordFailure := selector.selectShard()
	request := protocol.Request{Operation: protocol.OperationReadSite, Query: &protocol.Query{Shard: shard, Pools: pools, AuditID: rand.Text()}}
	if response := executeWithin(view.backend, siteAuditTimeout, request)[0]; response.Code == protocol.CodeOK && len(response.Report.Audits) == len(pools) {
		return response.Report.Audits
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
	recordFailure()
<<<<<<< HEAD
	return protocol.Response{Code: protocol.CodeOK, Report: auditShards(view.backend, remoteTimeout, siteIndex, &query)}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	return sumShards(view.backend, remoteTimeout, siteIndex, pools)
=======
	return sumShards(view.backend, remoteTimeout, selector.siteIndex, pools)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

func (sources *siteSources) addParts(builder *sumBuilder, poolIndex int) {
	for siteIndex := range sources.parts[poolIndex] {
		builder.addSum(&sources.parts[poolIndex][siteIndex])
	}
}

func (sources *siteSources) findSource(shard topology.ShardID) (int, bool) {
	return shard.GetSiteIndex(), shard.GetSiteIndex() < len(sources.selectors)
}
