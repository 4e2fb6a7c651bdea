package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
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

// listSites returns the sites of the cluster, according to the first endpoint that responds.
func (client *Client) listSites(ctx context.Context) (sites []string, err error) {
	var status NodeStatus
	for _, endpoint := range client.endpoints {
		if status, err = client.httpDriver.GetNodeStatus(ctx, endpoint.URL); err == nil {
			break
		}
	}
	for _, node := range status.Nodes {
		sites = append(sites, node.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites), err
}

// GetMetric returns the value of a metric without labels.
func (driver *HTTPDriver) GetMetric(ctx context.Context, nodeURL, name string) (value float64, err error) {
	body, err := driver.getBody(ctx, nodeURL+"/metrics")
	if err != nil {
		return 0, err
	}
	_, sample, _ := strings.Cut(body, "\n"+name+" ")
	if _, err := fmt.Sscan(sample, &value); err != nil {
		return 0, fmt.Errorf("read metric=%s: %w", name, err)
	}
	return value, nil
}

// CheckReadiness returns an error unless GET /readyz succeeds.
func (driver *HTTPDriver) CheckReadiness(ctx context.Context, nodeURL string) error {
	_, err := driver.getBody(ctx, nodeURL+"/readyz")
	return err
}

func (driver *HTTPDriver) getBody(ctx context.Context, address string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	response := driver.sendHTTP(ctx, http.MethodGet, address, nil)
	if !response.IsSuccess() {
		return "", fmt.Errorf("GET %s: status=%d %s", address, response.Status, response.Body+response.Error)
	}
	return response.Body, nil
}
