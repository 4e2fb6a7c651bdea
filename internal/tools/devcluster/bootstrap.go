package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"

	"github.com/escrowd/escrowd/internal/base/durable"
)

// bootstrapMarkerName is a file that exists from the creation of the layout until that of the shards. A start that
// was interrupted is thus completed, but emptied data directories are not taken for a new cluster.
const bootstrapMarkerName = "needs-bootstrap"

func isFileMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// checkDataExists refuses a created cluster whose data directories are all missing or empty. Its nodes would halt, which counts as ready.
func (cluster *Cluster) checkDataExists() error {
	hasData := func(node *node) bool {
		entries, err := os.ReadDir(node.dataDirectory)
		return len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) // The node reports an unreadable directory.
	}
	if isFileMissing(filepath.Join(cluster.directory, bootstrapMarkerName)) && !slices.ContainsFunc(cluster.nodes, hasData) {
		return fmt.Errorf("directory=%q has no node's data, so its cluster cannot resume; put the data back, or delete the whole directory to start a new cluster", cluster.directory)
	}
	return nil
}

func (cluster *Cluster) bootstrapIfNew(ctx context.Context) error {
	markerPath := filepath.Join(cluster.directory, bootstrapMarkerName)
	if isFileMissing(markerPath) {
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
