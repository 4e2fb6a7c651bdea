package poolview

import (
	"cmp"

	"golang.org/x/sync/singleflight"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Aggregator sums the shards of one site for all sites, and all sites for the nodes of its own. Every node has one, but
// only those that an aggregatorSelector names are used. It keeps no state that matters after a failover.
type Aggregator struct {
	backend                 *MapTracker
	siteIndex               int
	siteTable, clusterTable *Table
	// relayTable copies the clusterTable of the site's aggregator, for some of the nodes of a large site.
	relayTable *Table
	// audits joins the copies of a request that is resent while it runs, so that a slow audit starts no more work.
	audits     singleflight.Group
	auditLimit readLimit
}

// NewAggregator returns the aggregator of the site at siteIndex. It sends nothing until it is read.
func NewAggregator(backend Backend, siteIndex int) *Aggregator {
	tracker := NewMapTracker(backend, backend.GetCluster().Sites[siteIndex].MapVersion)
	siteTable := newSiteTable(tracker, siteIndex)
	return &Aggregator{
		backend: tracker, siteIndex: siteIndex, siteTable: siteTable, clusterTable: newClusterTable(tracker, siteIndex, siteTable),
		relayTable: newClusterCopy(tracker, siteIndex, newAggregatorSelector), auditLimit: newReadLimit(aggregatorPageCount, aggregatorQueueTimeout),
	}
}

// ReadSite executes OperationReadSite. It blocks while it reads the shards.
func (aggregator *Aggregator) ReadSite(query *protocol.Query) protocol.Response {
	switch {
	case query.AuditID != "":
		response, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) { return aggregator.auditSite(query), nil })
		return response.(protocol.Response)
	case query.Since == nil:
		return protocol.Response{Code: protocol.CodeInvalidRequest}
	case query.ReadsRelay:
		return aggregator.makeResponse(&protocol.Report{Changes: aggregator.relayTable.relayChanges(*query.Since)})
	case query.SumsAllSites:
		return aggregator.makeResponse(&protocol.Report{Changes: aggregator.clusterTable.ReadChanges(*query.Since)})
	default:
		return aggregator.makeResponse(&protocol.Report{Changes: aggregator.siteTable.readNextRound(*query.Since)})
	}
}

func (aggregator *Aggregator) makeResponse(report *protocol.Report) protocol.Response {
	report.MapVersion = aggregator.backend.version.Load()
	return protocol.Response{Code: protocol.CodeOK, Report: report}
}

// auditSite fails on a node with an old configuration. The View then reads the shards itself.
func (aggregator *Aggregator) auditSite(query *protocol.Query) protocol.Response {
	poolCount := cmp.Or(len(query.Pools), MaxAuditPageSize)
	if !aggregator.auditLimit.admitRead(poolCount) {
		return protocol.Response{Code: protocol.CodeOverloaded}
	}
	defer aggregator.auditLimit.finishRead(poolCount)
	var report *protocol.Report
	if !aggregator.backend.ReadAllShards(func(*topology.Cluster) {
		report = auditShards(aggregator.backend, siteTimeout, aggregator.siteIndex, query)
	}) {
		return protocol.Response{Code: protocol.CodeHomeUnreachable}
	}
	return aggregator.makeResponse(report)
}
