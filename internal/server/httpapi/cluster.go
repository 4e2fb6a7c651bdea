package httpapi

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/clusterstatus"
)

// A new leader needs two round trips to have its off-site copy recorded, and a survey can overlap with them.
const (
	maxSurveyCount = 4
	resurveyDelay  = 300 * time.Millisecond
)

func (server *Server) handleGetCluster(exchange *Exchange) {
	status, cluster := server.backend.GetStatus(), server.backend.GetCluster()
	if status.IsStale {
		exchange.writeUnresponsiveLoop()
		return
	}
	if len(exchange.http.Request.Header.Peek(linestream.SubsetHeader)) > 0 {
		offset := computeSubsetOffset(status.Node.GetIndex(), cluster.Sites[status.Node.GetSiteIndex()].ShardCount, server.subsetCount.Add(1)-1)
		exchange.http.Response.Header.Set(linestream.SubsetHeader, strconv.Itoa(offset))
	}
	document := server.makeClusterDocument(cluster, &status)
	document.IDPrefix = exchange.scope.IDPrefix
	exchange.writeDocument(document)
}

func (server *Server) handleGetClusterStatus(exchange *Exchange) {
	for surveyCount := 1; ; surveyCount++ {
		reports := server.backend.SurveyNodes()
		status, cluster := server.backend.GetStatus(), server.backend.GetCluster()
		if status.IsStale || len(reports) == 0 { // A summary would describe every node as down.
			exchange.writeUnresponsiveLoop()
			return
		}
		if err := clusterstatus.CheckMapVersion(cluster, status.KnownMapVersion, reports); err != nil {
			server.rejectUnavailable(exchange, err)
			return
		}
		summary := clusterstatus.Summarize(cluster, server.makeClusterDocument(cluster, &status), reports)
		if surveyCount == maxSurveyCount || !clusterstatus.HasOnlyCopyProblems(&summary) {
			exchange.writeDocument(summary)
			return
		}
		time.Sleep(resurveyDelay)
	}
}

func (exchange *Exchange) writeUnresponsiveLoop() {
	exchange.writeProblem(refusals[protocol.CodeTimeout].problem, "the node is stopping, reopening its data directory or blocked on its disk; ask another node")
}

// makeClusterDocument requires that cluster was read after status, so that it lists all of its shards.
func (server *Server) makeClusterDocument(cluster *topology.Cluster, status *protocol.NodeStatus) *api.Cluster {
	document := &api.Cluster{ID: cluster.ID, Node: cluster.FormatNode(status.Node), MapVersion: status.ServingMapVersion}
	scheme := "http://"
	if server.credentials != nil {
		scheme = "https://"
	}
	for _, site := range cluster.Sites {
		document.Sites = append(document.Sites, api.Site{Name: site.Name, ShardCount: site.ShardCount, BrokerCount: site.GetBrokerCount()})
		for _, node := range site.Nodes {
			if !node.IsRemoved() {
				document.Nodes = append(document.Nodes, api.Node{
					Name: node.Name, Site: site.Name, Host: node.Host, URL: scheme + node.ClientAddress, Drained: node.Drained,
				})
			}
		}
	}
	for _, shard := range status.Shards {
		document.Shards = append(document.Shards, api.Shard{
			Name: cluster.FormatShard(shard.Shard), Site: cluster.Sites[shard.Shard.GetSiteIndex()].Name,
			Index: shard.Shard.GetIndex(), Leader: cluster.FormatNode(shard.Leader), Term: shard.Term,
			LeaderMissing: shard.IsLeaderMissing, LowSpace: shard.IsSpaceLow,
			MapVersion: cluster.GetShardMapVersion(shard.Shard), Incarnation: cluster.GetRecoveryNumber(shard.Shard),
		})
	}
	for _, link := range status.Links {
		document.Links = append(document.Links, api.Link{
			From: document.Node, To: cluster.FormatNode(link.Peer), Reachable: link.Reachable, Relayed: link.Relayed,
			RoundTripMillis: float64(link.RoundTrip.Microseconds()) / 1000,
		})
	}
	for _, replica := range status.Replicas {
		var voters []string
		for _, voter := range replica.Voters {
			voters = append(voters, cluster.FormatNode(voter))
		}
		document.Replicas = append(document.Replicas, api.Replica{
			Shard: cluster.FormatShard(replica.Shard), Role: replica.Role, Term: replica.Term,
			AppliedIndex: replica.AppliedIndex, Voters: voters, Problem: replica.Problem, CanVouch: replica.CanVouch,
		})
	}
	return document
}

// computeSubsetOffset spreads clients over a site's shards, however many of its nodes are their endpoints. Any number
// of multiples of either irrational divide a circle almost evenly, and the two sequences are independent.
func computeSubsetOffset(nodeIndex, shardCount int, clientIndex uint32) int {
	_, fraction := math.Modf(float64(nodeIndex)*math.Sqrt2 + float64(clientIndex)*math.Phi)
	return int(fraction * float64(shardCount))
}

func (server *Server) handleVouch(exchange *Exchange) {
	shard, found := server.backend.GetCluster().FindShard(exchange.parameter)
	if !found {
		server.rejectInvalid(exchange, fmt.Errorf("shard=%q %w", exchange.parameter, errUnlistedVouchShard))
		return
	}
	if err := server.backend.Vouch(shard); err != nil {
		server.Reject(exchange, problemVouchRefused, err.Error())
		return
	}
	exchange.writeOutput(http.StatusNoContent, nil)
}

func (*Server) handleHealth(exchange *Exchange) { exchange.writeHealth() }

func (exchange *Exchange) writeHealth() {
	exchange.writeOutput(http.StatusOK, append(exchange.output[:0], `{"status":"ok"}`...))
}

func (server *Server) handleReadiness(exchange *Exchange) {
	if !server.backend.IsReady() {
		exchange.writeProblem(problemNotReady, "the node is starting, recovering, leaderless, stalled or stopping; `escrowd cluster status` names the problem")
		return
	}
	server.handleHealth(exchange)
}

func (*Server) handleDescription(exchange *Exchange) {
	exchange.writeFile("application/yaml", api.OpenAPIDocument)
}
