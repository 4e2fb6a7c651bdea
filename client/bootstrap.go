package client

import (
	"context"
	"net/http"
	"time"
)

const bootstrapInterval = 200 * time.Millisecond

// BootstrapStatus is the progress of a cluster's creation.
type BootstrapStatus struct {
	// Complete is set once every shard has been created.
	Complete bool           `json:"complete"`
	Pending  []PendingShard `json:"pending"`
}

// PendingShard is a shard that is not yet known to have been created.
type PendingShard struct {
	Shard   string `json:"shard"`
	Problem string `json:"problem"`
}

// Bootstrap creates the shards of a new cluster, and waits until they serve. It changes nothing in a cluster that has
// them. With an error, it returns the last status that it read.
func (client *Client) Bootstrap(ctx context.Context) (BootstrapStatus, error) {
	var last BootstrapStatus
	for {
		var status BootstrapStatus
		if _, err := client.executeCall(ctx, call{method: http.MethodPost, path: "/v1/cluster/bootstrap", output: &status}); err != nil {
			return last, err
		}
		if last = status; last.Complete {
			return last, nil
		}
		select {
		case <-ctx.Done():
			return last, ctx.Err()
		case <-time.After(bootstrapInterval):
		}
	}
}
