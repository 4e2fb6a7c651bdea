package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// NodeStatus is the response to GET /v1/cluster.
type NodeStatus struct {
	Node     string     `json:"node"`
	Nodes    []Endpoint `json:"nodes"`
	Replicas []Replica  `json:"replicas"`
}

// Replica is the responding node's copy of a shard.
type Replica struct {
	Shard    string   `json:"shard"`
	Role     string   `json:"role"`
	Voters   []string `json:"voters"`
	Problem  string   `json:"problem"`
	CanVouch bool     `json:"can_vouch"`
}

// GetNodeStatus reads one node's view of the cluster.
func (driver *HTTPDriver) GetNodeStatus(ctx context.Context, nodeURL string) (NodeStatus, error) {
	var status NodeStatus
	body, err := driver.getBody(ctx, nodeURL+"/v1/cluster")
	if err == nil {
		err = json.Unmarshal([]byte(body), &status)
	}
	return status, err
}

// CheckReadiness returns an error unless GET /readyz succeeds.
func (driver *HTTPDriver) CheckReadiness(ctx context.Context, nodeURL string) error {
	_, err := driver.getBody(ctx, nodeURL+"/readyz")
	return err
}

func (driver *HTTPDriver) getBody(ctx context.Context, address string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	response := driver.sendHTTP(ctx, http.MethodGet, address, nil)
	if !response.IsSuccess() {
		return "", fmt.Errorf("GET %s: status=%d %s", address, response.Status, response.Body+response.Error)
	}
	return response.Body, nil
}
