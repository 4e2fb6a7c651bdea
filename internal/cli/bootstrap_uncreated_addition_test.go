package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// addShardAfterUncreatedSite adds iad without a bootstrap, loses fra and the command's record, recovers fra, and adds fra/1.
// The nodes keep their copy of the record.
func addShardAfterUncreatedSite(t *testing.T) {
	basePort, err := devcluster.FindFreePorts(t.Context(), 6)
	requireNoError(t, err)
	serveLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort))
	startNode := func(name string) (stopNode func()) {
		return startInProcessNode(t, fmt.Sprintf("%s --node %s --data-dir %s --watermark-dir %s", serveLine, name, t.TempDir(), t.TempDir()))
	}
	stopNode := startNode("fra-0")
	checkCommandLine(t, "cluster bootstrap", false, "Every shard has been created")
	stopNode()
	checkCommandLine(t, fmt.Sprint("site add iad=127.0.0.1 --base-port ", basePort+2), false, "")
	startNode("fra-0")
	startNode("iad-0")
	checkCommandLine(t, "cluster recover --site fra --accept-loss --timeout 1m", false, "")
	requireNoError(t, os.Remove("bootstrapped.map_version"))
	requireNoError(t, os.Rename(config.BootstrapRecordName, "node-copy"))
	checkCommandLine(t, fmt.Sprint("node add --shard fra 127.0.0.1 --base-port ", basePort+4), false, "")
	requireNoError(t, os.Rename("node-copy", config.BootstrapRecordName))
	startNode("fra-1")
}

// See journal/bug-second-bootstrap-without-a-record.md.
func TestKnownBugAdditionRecordsAnUncreatedSiteAsCreated(t *testing.T) {
	longtest.SkipByDefault(t)
	knownbug.ExpectFailure(t, "shards are pending", func(t *testing.T) {
		addShardAfterUncreatedSite(t)
		checkCommandLine(t, "cluster bootstrap --config elsewhere/cluster.toml --timeout 3s", false, "Every shard has been created")
	})
}

func TestBootstrapCreatesAnUncreatedSiteAfterItsRecordIsDeleted(t *testing.T) {
	longtest.SkipByDefault(t)
	addShardAfterUncreatedSite(t)
	requireNoError(t, os.RemoveAll("bootstrapped.map_version"))
	checkCommandLine(t, "cluster bootstrap --config elsewhere/cluster.toml --timeout 1m", false, "Every shard has been created")
}
