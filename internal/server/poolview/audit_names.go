package poolview

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// readNames returns the undeleted pools of a range. It reads the shards, so that an audit checks the tables and does not depend on them.
func (view *View) readNames(names nameRange) (list poolList) {
	isOverloaded := false
	isMapCurrent := view.backend.ReadAllShards(func(cluster *topology.Cluster) {
		selectors := view.getSelectors(cluster)
		sum := newTotals(func(requests []protocol.Request) []protocol.Response {
			responses := executeAtSites(selectors, requests, view.auditSite)
			for _, response := range responses {
				isOverloaded = isOverloaded || response.Code == protocol.CodeOverloaded
			}
			return responses
		})
		list = scanRange(sum, makeSiteRequests(cluster, names.makeQuery(1)), names.limit, func(counters *protocol.PoolCounters) bool { return !counters.Deleted })
	})
	if isOverloaded {
		return poolList{isOverloaded: true}
	}
	list.complete = list.complete && isMapCurrent
	return list
}
