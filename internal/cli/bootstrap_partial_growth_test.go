package cli

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

func TestBootstrapRecordsACreatedSiteBeforeItsTimeout(t *testing.T) {
	longtest.SkipByDefault(t)
	basePort, err := devcluster.FindFreePorts(t.Context(), 10)
	requireNoError(t, err)
	serveLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	startNode := func(name string) {
		startInProcessNode(t, fmt.Sprintf("%s --node %s --data-dir %[2]s --watermark-dir %s", serveLine, name, t.TempDir()))
	}
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort))
	// These are the witnesses of iad/0, so that its creation does not need fra-3.
	checkCommandLine(t, fmt.Sprint("node add fra 127.0.0.1 127.0.0.1 --base-port ", basePort+6), false, "")
	for _, name := range []string{"fra-0", "fra-1", "fra-2"} {
		startNode(name)
	}
	checkCommandLine(t, "cluster bootstrap", false, "Every shard has been created")
	checkCommandLine(t, fmt.Sprint("site add iad=127.0.0.1 --base-port ", basePort+2), false, "")
	checkCommandLine(t, fmt.Sprint("node add --shard fra 127.0.0.1 --base-port ", basePort+4), false, "")
	startNode("iad-0")
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort+2))
	var version uint32
	for attempt := 0; version == 0 && attempt < 10; attempt++ { // A busy machine may need several timeouts to create iad/0.
		checkCommandLine(t, "cluster bootstrap --timeout 4s", true, "")
		version, _, err = config.ReadCreatedMapVersion(config.BootstrapRecordName)
		requireNoError(t, err)
	}
	if version != 1 {
		t.Fatalf("got version=%d, expected 1, which has iad/0 and lacks fra/1", version)
	}
	startNode("fra-3")
	checkCommandLine(t, "cluster bootstrap --timeout 1m", false, "Every shard has been created")
}

func TestCreatedMapVersionPrecedesEveryPendingAddedShard(t *testing.T) {
	cluster := client.Cluster{Shards: []api.Shard{{Site: "fra"}, {Site: "fra", Index: 1, MapVersion: 2}, {Site: "iad", MapVersion: 1}}}
	for _, test := range []struct {
		pendingShard                     string
		responseVersion, expectedVersion uint32
	}{{"fra/1", 2, 1}, {"iad/0", 2, 0}, {"fra/0", 2, 2}, {"fra/0", 1, 1}, {"", 0, 0}} {
		status := client.BootstrapStatus{MapVersion: test.responseVersion, Pending: []api.PendingShard{{Shard: test.pendingShard}}}
		if version := getCreatedMapVersion(cluster, status); version != test.expectedVersion {
			t.Errorf("test=%+v: got version=%d", test, version)
		}
	}
}
