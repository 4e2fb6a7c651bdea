package client

import (
	"context"
	"net/http"
)

// GetClusterStatus makes a node ask all others for their state. It takes about 3 s if one of them does not respond.
func (client *Client) GetClusterStatus(ctx context.Context) (ClusterStatus, error) {
	var status ClusterStatus
	_, err := client.executeCall(ctx, call{method: http.MethodGet, path: "/v1/cluster/status", output: &status, minTimeout: clusterWideTimeout})
	return status, err
}
