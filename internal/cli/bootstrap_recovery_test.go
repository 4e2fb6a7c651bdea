package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// The new incarnation of fra/1 needs the registrar iad/1, and fra/0 inherits its records only once fra/1 has started.
func TestBootstrapCreatesTheRegistrarOfAPendingRecovery(t *testing.T) {
	longtest.SkipByDefault(t)
	basePort, err := devcluster.FindFreePorts(t.Context(), 8)
	requireNoError(t, err)
	serveLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	secondSite := fmt.Sprintf("\n[[sites]]\nname = \"iad\"\nshards = 1\n"+
		`nodes = [{ name = "iad-0", host = "iad-0", client_address = "127.0.0.1:%d", peer_address = "127.0.0.1:%d" }]`+"\n", basePort+2, basePort+3)
	requireNoError(t, os.WriteFile("cluster.toml", append(readTestFile(t, "cluster.toml"), secondSite...), 0o600))
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort+2))
	startNode := func(name, directory string) func() {
		return startInProcessNode(t, fmt.Sprintf("%s --node %s --data-dir %s --watermark-dir %s", serveLine, name, directory, t.TempDir()))
	}
	stopLostNode := startNode("fra-0", "lost")
	startNode("iad-0", "iad-0")
	checkCommandLine(t, "cluster bootstrap", false, "")
	checkCommandLine(t, fmt.Sprint("node add --shard iad 127.0.0.1 --base-port ", basePort+4), false, "")
	checkCommandLine(t, fmt.Sprint("node add --shard fra 127.0.0.1 --base-port ", basePort+6), false, "")
	stopLostNode()
	for _, name := range []string{"fra-0", "fra-1", "iad-1"} {
		startNode(name, name)
	}

	root, recoveryResult := NewRootCommand(), make(chan error, 1)
	root.SetArgs(strings.Fields("cluster recover --site fra --accept-loss --timeout 1m"))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	go func() { recoveryResult <- root.ExecuteContext(t.Context()) }()
	// Only a new node is certain to list the added shards.
	checkCommandLine(t, fmt.Sprint("cluster bootstrap --timeout 1m --url http://127.0.0.1:", basePort+4), false, "Every shard has been created")
	requireNoError(t, <-recoveryResult)
}
