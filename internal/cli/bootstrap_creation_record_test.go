package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// A command without the configuration records nothing, like any other caller of the API.
func TestNodeRefusesASecondBootstrapThatNoCommandHasRecorded(t *testing.T) {
	longtest.SkipByDefault(t)
	const bootstrapLine = "cluster bootstrap --config elsewhere/cluster.toml"
	basePort, err := devcluster.FindFreePorts(t.Context(), 2)
	requireNoError(t, err)
	serveLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort))
	stopNode := startInProcessNode(t, serveLine)
	checkCommandLine(t, bootstrapLine, false, "Every shard has been created")
	checkCommandLine(t, "pool create show 10", false, "show")
	stopNode()

	// The previous release has written no record, so the first start after an upgrade does.
	requireNoError(t, os.RemoveAll(config.CreationRecordDirectoryName))
	stopNode = startInProcessNode(t, serveLine)
	checkCommandLine(t, "pool create show 11", true, "pool_exists")
	stopNode()

	stopNode = startInProcessNode(t, serveLine+" --data-dir unmounted --watermark-dir "+t.TempDir())
	checkCommandLine(t, bootstrapLine+" --timeout 2s", true, "shardCount=1 shards are pending")
	stopNode()

	startInProcessNode(t, serveLine)
	checkCommandLine(t, bootstrapLine, false, "Every shard has been created")
	checkCommandLine(t, "pool create show 11", true, "pool_exists")
}

func TestBootstrapBesideAStoppedShardAdvisesNoDeletion(t *testing.T) {
	longtest.SkipByDefault(t)
	basePort, err := devcluster.FindFreePorts(t.Context(), 4)
	requireNoError(t, err)
	serveLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	stopNode := startInProcessNode(t, serveLine)
	checkCommandLine(t, fmt.Sprint("cluster bootstrap --url http://127.0.0.1:", basePort), false, "")
	stopNode()
	checkCommandLine(t, "node add --shard fra 127.0.0.1", false, "")
	startInProcessNode(t, serveLine+" --node fra-1 --data-dir second")
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort+2))
	for configPath, expected := range map[string]string{"cluster.toml": "`escrowd cluster status`", "elsewhere/cluster.toml": "has responded"} {
		var output strings.Builder
		root := NewRootCommand()
		root.SetArgs([]string{"cluster", "bootstrap", "--timeout", "2s", "--config", configPath})
		root.SetOut(&output)
		root.SetErr(io.Discard)
		err := root.ExecuteContext(t.Context())
		if text := fmt.Sprint(&output, err); !strings.Contains(text, expected) || strings.Contains(text, "delete") {
			t.Errorf("configPath=%s: got text=%q, expected %q and no deletion", configPath, text, expected)
		}
	}
}
