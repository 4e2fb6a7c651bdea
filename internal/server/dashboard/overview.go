package dashboard

import (
	"errors"
	"net"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Values of NodeOverview.State.
const (
	stateReady        = "ready"
	stateNotReady     = "not_ready"
	stateUnresponsive = "silent"
	stateFailed       = "failed"
)

// Overview combines the reports of all nodes that respond.
type Overview struct {
	// Node is the node that serves the page.
	Node         string         `json:"node"`
	IsDevCluster bool           `json:"dev_cluster"`
	Sites        []SiteOverview `json:"sites"`
	// Rates, MedianWait and TailWait cover MeasuredNodeCount nodes. A node is measured from its
	// second report on.
	MeasuredNodeCount int       `json:"measured_node_count"`
	Rates             Responses `json:"rates"`
	MedianWait        *Wait     `json:"p50"`
	TailWait          *Wait     `json:"p99"`
}

// SiteOverview describes one site.
type SiteOverview struct {
	Name       string         `json:"name"`
	ShardCount int            `json:"shard_count"`
	Nodes      []NodeOverview `json:"nodes"`
	// Links sums the paths from this site's nodes, by destination site.
	Links []LinkSummary `json:"links"`
	// Cuts says, by destination site, whether a dev cluster blocks the traffic.
	Cuts []bool `json:"cuts"`
}

// NodeOverview describes one node.
type NodeOverview struct {
	Name          string  `json:"name"`
	URL           string  `json:"url"`
	State         string  `json:"state"`
	Error         string  `json:"error"`
	IsDrained     bool    `json:"drained"`
	LedShardCount int     `json:"led_shard_count"`
	GrantRate     float64 `json:"grant_rate"`
}

// GetOverview reads every node, from the node nodeName, on behalf of the caller who sent the
// authorization header.
func (dashboard *Dashboard) GetOverview(nodeName, authorization string) Overview {
	cluster, devCluster := dashboard.config.GetCluster(), dashboard.config.DevCluster
	observations := dashboard.reports.observeNodes(cluster, authorization)
	overview := Overview{Node: nodeName, IsDevCluster: devCluster != nil}
	var clusterRates rates
	for siteIndex, site := range cluster.Sites {
		siteOverview := SiteOverview{Name: site.Name, ShardCount: site.ShardCount, Links: make([]LinkSummary, len(cluster.Sites))}
		var reports []*Report
		for _, node := range site.Nodes {
			if node.IsRemoved() {
				continue
			}
			observed := observations[node.Name]
			siteOverview.Nodes = append(siteOverview.Nodes, describeNode(&node, dashboard.reports.formatURL(&node), observed))
			if observed.report != nil {
				reports = append(reports, observed.report)
			}
			if observed.previous != nil {
				overview.MeasuredNodeCount++
				clusterRates.addInterval(&observed.previous.Counters, &observed.report.Counters)
			}
		}
		for destination := range cluster.Sites {
			siteOverview.Cuts = append(siteOverview.Cuts, devCluster != nil && devCluster.IsCut(siteIndex, destination))
			for _, report := range reports {
				if destination < len(report.Links) { // The node may not have loaded an added site yet.
					siteOverview.Links[destination].add(report.Links[destination])
				}
			}
		}
		overview.Sites = append(overview.Sites, siteOverview)
	}
	overview.Rates, overview.MedianWait, overview.TailWait = clusterRates.responses, clusterRates.findWait(0.5), clusterRates.findWait(0.99)
	return overview
}

func describeNode(node *topology.Node, url string, observed observation) NodeOverview {
	overview := NodeOverview{Name: node.Name, URL: url, State: stateUnresponsive, IsDrained: node.Drained}
	if observed.report == nil {
		if netError, isNetError := errors.AsType[net.Error](observed.err); observed.err != nil && (!isNetError || !netError.Timeout()) {
			overview.State, overview.Error = stateFailed, observed.err.Error()
		}
		return overview
	}
	if overview.State = stateNotReady; observed.report.IsReady {
		overview.State = stateReady
	}
	overview.LedShardCount = observed.report.LedShardCount
	if observed.previous != nil {
		var nodeRates rates
		nodeRates.addInterval(&observed.previous.Counters, &observed.report.Counters)
		overview.GrantRate = nodeRates.responses.Granted
	}
	return overview
}
