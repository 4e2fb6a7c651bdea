package client

import (
	"context"
	"net/http"

	"github.com/escrowd/escrowd/api"
)

// UpgradeResult is described in package [api].
type UpgradeResult = api.UpgradeResult

// FinalizeUpgrade raises the cluster version to the highest that the nodes' release supports. Builds that lack it can
// no longer start. It fails unless every node responds and supports it, and is safe to repeat.
func (client *Client) FinalizeUpgrade(ctx context.Context) (UpgradeResult, error) {
	var result UpgradeResult
	_, err := client.executeCall(ctx, call{method: http.MethodPost, path: "/v1/cluster/finalize-upgrade", output: &result, minTimeout: 2 * clusterWideTimeout})
	return result, err
}
