package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
)

// Cluster is the layout of a cluster, and one node's view of it.
type Cluster struct {
	ID string `json:"id"`
	// Node names the node that answered. Links and Replicas are its own.
	Node     string    `json:"node"`
	Sites    []Site    `json:"sites"`
	Nodes    []Node    `json:"nodes"`
	Shards   []Shard   `json:"shards"`
	Links    []Link    `json:"links"`
	Replicas []Replica `json:"replicas"`
}

// Site is a region.
type Site struct {
	Name       string `json:"name"`
	ShardCount int    `json:"shard_count"`
	// BrokerCount is the number of shards, from index 0, that broker pools.
	BrokerCount int `json:"broker_count"`
}

// Node is one server process.
type Node struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Host    string `json:"host"`
	URL     string `json:"url"`
	Drained bool   `json:"drained"`
}

// Shard is one replicated share of every pool.
type Shard struct {
	// Name has the form "SITE/INDEX".
	Name   string `json:"name"`
	Site   string `json:"site"`
	Index  int    `json:"index"`
	Leader string `json:"leader"`
	// Term is 0 if the answering node has heard of no leader. Leader is then the preferred node.
	Term uint64 `json:"term"`
	// LeaderMissing is set if the answering node finds no leader now. Leader is then the last known one.
	LeaderMissing bool `json:"leader_missing"`
}

// Link is the path between two nodes.
type Link struct {
	From            string  `json:"from"`
	To              string  `json:"to"`
	Reachable       bool    `json:"reachable"`
	Relayed         bool    `json:"relayed"`
	RoundTripMillis float64 `json:"rtt_ms"`
}

// Replica is one node's copy of a shard.
type Replica struct {
	Shard        string   `json:"shard"`
	Role         string   `json:"role"`
	Term         uint64   `json:"term"`
	AppliedIndex uint64   `json:"applied_index"`
	Voters       []string `json:"voters"`
	// Problem says why the replica cannot serve, or is "".
	Problem string `json:"problem,omitempty"`
	// CanVouch is set while the node would accept Vouch for the shard.
	CanVouch bool `json:"can_vouch,omitzero"`
}

// GetCluster reads the cluster's status from any node, preferably the first endpoint.
func (client *Client) GetCluster(ctx context.Context) (Cluster, error) {
	var cluster Cluster
	_, err := client.executeCall(ctx, call{method: http.MethodGet, path: "/v1/cluster", output: &cluster})
	return cluster, err
}

// Vouch declares the named node's disk current for a stalled shard, so that the shard resumes
// without its silent replica. If that disk is older than an acknowledged write, the write is lost
// and a pool can be oversold.
func (client *Client) Vouch(ctx context.Context, nodeName, shard string) error {
	cluster, err := client.GetCluster(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(cluster.Nodes, func(node Node) bool { return node.Name == nodeName })
	if index < 0 {
		return makeInvalidRequestError("node=%q is not in the cluster", nodeName)
	}
	return client.callNode(ctx, cluster.Nodes[index], call{method: http.MethodPost, path: "/v1/shards/" + url.PathEscape(shard) + "/vouch"})
}

// GetNodeView reads the cluster's status from one of the nodes that GetCluster lists.
func (client *Client) GetNodeView(ctx context.Context, node Node) (Cluster, error) {
	var cluster Cluster
	err := client.callNode(ctx, node, call{method: http.MethodGet, path: "/v1/cluster", output: &cluster})
	return cluster, err
}

func (client *Client) callNode(ctx context.Context, node Node, call call) error {
	if !client.hasEndpointScheme(node.URL) {
		return makeInvalidRequestError("node=%q has url=%q, whose scheme differs from the endpoints'", node.Name, node.URL)
	}
	call.baseURL = node.URL
	_, err := client.executeCall(ctx, call)
	return err
}
