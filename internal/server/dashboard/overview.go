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
<<<<<<< HEAD
	Problems          []Problem `json:"problems"`
	// ProblemCount includes those beyond maxProblemCount.
	ProblemCount int `json:"problem_count"`
	// LeaderlessShardCount counts the problems that have IsLeaderless set, which come first.
	LeaderlessShardCount int `json:"leaderless_shard_count"`
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	Problems          []Problem `json:"problems"`
	// ProblemCount includes those beyond maxProblemCount.
	ProblemCount int `json:"problem_count"`
=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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

<<<<<<< HEAD
// Problem is a reason for which a shard does not serve, or has less redundancy than configured.
type Problem struct {
	Shard string `json:"shard"`
	// Node is "" if the problem is not that of one replica.
	Node string `json:"node"`
	Text string `json:"text"`
	// IsLeaderless is set if no node that reports leads the shard, which has then stopped or is out of reach.
	IsLeaderless bool `json:"leaderless"`
}

||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// Problem is a reason for which a shard does not serve, or has less redundancy than configured.
type Problem struct {
	Shard string `json:"shard"`
	// Node is "" if the problem is not that of one replica.
	Node string `json:"node"`
	Text string `json:"text"`
}

=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
// GetOverview reads every node, from the node nodeName, on behalf of the caller who sent the
// authorization header.
func (dashboard *Dashboard) GetOverview(nodeName, authorization string) Overview {
	cluster, devCluster := dashboard.config.GetCluster(), dashboard.config.DevCluster
	observations := dashboard.reports.observeNodes(cluster, authorization)
	overview := Overview{Node: nodeName, IsDevCluster: devCluster != nil}
	var clusterRates rates
	var replicaProblems []Problem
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
<<<<<<< HEAD
		for _, problem := range listProblems(cluster, siteIndex, reports) {
			if problem.IsLeaderless {
				overview.Problems = append(overview.Problems, problem)
			} else {
				replicaProblems = append(replicaProblems, problem)
			}
		}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		overview.Problems = append(overview.Problems, listProblems(cluster, siteIndex, reports)...)
=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
<<<<<<< HEAD
	overview.LeaderlessShardCount, overview.Problems = len(overview.Problems), append(overview.Problems, replicaProblems...)
	overview.Rates, overview.MedianWait, overview.TailWait = clusterRates.answers, clusterRates.findWait(0.5), clusterRates.findWait(0.99)
	overview.ProblemCount = len(overview.Problems)
	overview.Problems = overview.Problems[:min(overview.ProblemCount, maxProblemCount)]
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	overview.Rates, overview.MedianWait, overview.TailWait = clusterRates.answers, clusterRates.findWait(0.5), clusterRates.findWait(0.99)
	overview.ProblemCount = len(overview.Problems)
	overview.Problems = overview.Problems[:min(overview.ProblemCount, maxProblemCount)]
=======
	overview.Rates, overview.MedianWait, overview.TailWait = clusterRates.responses, clusterRates.findWait(0.5), clusterRates.findWait(0.99)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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
<<<<<<< HEAD

// listProblems takes the reports of one site's nodes.
func listProblems(cluster *topology.Cluster, siteIndex int, reports []*Report) (problems []Problem) {
	ledShards := map[topology.ShardID]bool{}
	for _, report := range reports {
		for _, replica := range report.Replicas {
			text := replica.Problem
			if text == "" && replica.IsLeader && replica.VoterCount < cluster.ReplicaCount {
				text = fmt.Sprintf("serving with %d of %d voters", replica.VoterCount, cluster.ReplicaCount)
			}
			if text != "" && cluster.HasShard(replica.Shard) {
				problems = append(problems, Problem{Shard: cluster.FormatShard(replica.Shard), Node: report.Node, Text: text})
			}
			ledShards[replica.Shard] = ledShards[replica.Shard] || replica.IsLeader
		}
	}
	text := "has stopped, unless a node that does not report is its leader"
	if len(reports) == 0 {
		text = "has stopped or is cut off: no node of its site reports"
	}
	for index := range cluster.Sites[siteIndex].ShardCount {
		if shard := topology.MakeShardID(siteIndex, index); !ledShards[shard] {
			problems = append(problems, Problem{Shard: cluster.FormatShard(shard), Text: text, IsLeaderless: true})
		}
	}
	return problems
}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)

// listProblems takes the reports of one site's nodes.
func listProblems(cluster *topology.Cluster, siteIndex int, reports []*Report) (problems []Problem) {
	ledShards := map[topology.ShardID]bool{}
	for _, report := range reports {
		for _, replica := range report.Replicas {
			text := replica.Problem
			if text == "" && replica.IsLeader && replica.VoterCount < cluster.ReplicaCount {
				text = fmt.Sprintf("serving with %d of %d voters", replica.VoterCount, cluster.ReplicaCount)
			}
			if text != "" && cluster.HasShard(replica.Shard) {
				problems = append(problems, Problem{cluster.FormatShard(replica.Shard), report.Node, text})
			}
			ledShards[replica.Shard] = ledShards[replica.Shard] || replica.IsLeader
		}
	}
	for index := range cluster.Sites[siteIndex].ShardCount {
		if shard := topology.MakeShardID(siteIndex, index); !ledShards[shard] {
			problems = append(problems, Problem{Shard: cluster.FormatShard(shard), Text: "no node that reports is its leader"})
		}
	}
	return problems
}
=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
