package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
)

// GetCluster reads the cluster's status from any node, preferably the first endpoint.
func (client *Client) GetCluster(ctx context.Context) (Cluster, error) {
	var cluster Cluster
	_, err := client.executeCall(ctx, call{method: http.MethodGet, path: "/v1/cluster", output: &cluster})
	return cluster, err
}

// Vouch declares the named node's disk current for a stalled shard, so that the shard resumes
// without its unresponsive replica. If that disk is older than an acknowledged write, the write is lost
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
