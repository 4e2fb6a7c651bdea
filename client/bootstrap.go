package client

import (
	"context"
	"net/http"
	"time"
)

const bootstrapInterval = 200 * time.Millisecond

// Bootstrap creates new and added shards, and waits until they serve. It changes nothing in a cluster that has
// them. With an error, it returns the last status that it read.
func (client *Client) Bootstrap(ctx context.Context) (BootstrapStatus, error) {
	return client.repeatBootstrap(ctx, "/v1/cluster/bootstrap")
}

// CreateAddedShards is Bootstrap for an existing cluster. It never creates an initial shard, even on empty directories.
func (client *Client) CreateAddedShards(ctx context.Context) (BootstrapStatus, error) {
	return client.repeatBootstrap(ctx, "/v1/cluster/bootstrap?added_only=true")
}

func (client *Client) repeatBootstrap(ctx context.Context, path string) (BootstrapStatus, error) {
	var last BootstrapStatus
	for {
		var status BootstrapStatus
		if _, err := client.executeCall(ctx, call{method: http.MethodPost, path: path, output: &status}); err != nil {
			return last, err
		}
		// After a failed attempt the call goes to other nodes, which may not have loaded an added shard yet.
		status.Complete = status.Complete && status.MapVersion >= client.router.table.Load().layout.GetMapVersion()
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
