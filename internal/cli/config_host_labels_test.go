package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/config"
)

func TestSimilarHostLabelsAreRejectedButStillLoad(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=rack-a,rack-b,rack-c", false, "")
	checkCommandLine(t, "node add fra 10.0.0.9 --host-label Rack-A", true, "differs only by")
	original := string(readTestFile(t, config.FileName))
	for _, label := range []string{"rack-a ", " rack-a", "rack-a\u00a0", "rack\u200b-a", "RACK-A"} {
		requireNoError(t, os.WriteFile(config.FileName, []byte(strings.Replace(original, "host = 'rack-b'", "host = '"+label+"'", 1)), 0o600))
		runRemoteSteps(t, []remoteStep{
			{"config check", exitFailure, "differs only by"},
			{"config check", exitFailure, "fra-2 rack-c"},
			{"config check --previous " + config.FileName, 0, "fra-2 rack-c"},
		})
		file, err := config.Load(config.FileName)
		requireNoError(t, err)
		if host := file.Cluster.Sites[0].Nodes[1].Host; host != label {
			t.Errorf("got host=%+q, expected %+q", host, label)
		}
	}
}
