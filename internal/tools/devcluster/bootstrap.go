package devcluster

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"

	"github.com/escrowd/escrowd/internal/base/durable"
)

// bootstrapMarkerName is a file that exists from the creation of the layout until that of the shards. A start that
// was interrupted is thus completed, but emptied data directories are not taken for a new cluster.
const bootstrapMarkerName = "needs-bootstrap"

func (cluster *Cluster) bootstrapIfNew(ctx context.Context) error {
	markerPath := filepath.Join(cluster.directory, bootstrapMarkerName)
	if _, err := os.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := cluster.waitForNodes(ctx, cluster.nodes[:1], (*node).requestBootstrap); err != nil {
		return err
	}
	return durable.RemoveFile(markerPath)
}

func (node *node) requestBootstrap(ctx context.Context, httpClient *http.Client) (isComplete bool) {
	body, isOK := node.sendRequest(ctx, httpClient, http.MethodPost, "/v1/cluster/bootstrap")
	var status client.BootstrapStatus
	return isOK && json.Unmarshal(body, &status) == nil && status.Complete
}
