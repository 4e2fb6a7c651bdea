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

// loseInitialSiteAndUnmountAddedSite leaves no node with data of iad/0. With hasLaterShard, the recovery of fra waits for iad/0.
func loseInitialSiteAndUnmountAddedSite(t *testing.T, hasLaterShard bool) {
	basePort, err := devcluster.FindFreePorts(t.Context(), 6)
	requireNoError(t, err)
	serveLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort))
	nodeNames := []string{"fra-0", "iad-0"}
	startNodes := func(directoryPrefix string) (stopFunctions []func()) {
		for _, name := range nodeNames {
			stopFunctions = append(stopFunctions, startInProcessNode(t, fmt.Sprintf("%s --node %s --data-dir %s --watermark-dir %s", serveLine, name, directoryPrefix+name, t.TempDir())))
		}
		return stopFunctions
	}
	checkCommandLine(t, fmt.Sprint("site add iad=127.0.0.1 --base-port ", basePort+2), false, "")
	if hasLaterShard {
		checkCommandLine(t, fmt.Sprint("node add --shard fra 127.0.0.1 --base-port ", basePort+4), false, "")
		nodeNames = append(nodeNames, "fra-1")
	}
	stopFunctions := startNodes("mounted-")
	checkCommandLine(t, "cluster bootstrap", false, "Every shard has been created")
	for _, stopNode := range stopFunctions {
		stopNode()
	}
	startNodes("empty-")
	if hasLaterShard {
		checkCommandLine(t, "cluster recover --site fra --accept-loss --timeout 6s", true, "")
	} else {
		checkCommandLine(t, "cluster recover --site fra --accept-loss --timeout 1m", false, "")
	}
}

func TestBootstrapDoesNotRecreateAnAddedSiteAfterARecovery(t *testing.T) {
	longtest.SkipByDefault(t)
	loseInitialSiteAndUnmountAddedSite(t, false)
	checkCommandLine(t, "cluster bootstrap --timeout 4s", true, "no shard was created")
}

// The previous release has recorded no map version.
func TestBootstrapDoesNotRecreateAnUnrecordedSiteDuringARecovery(t *testing.T) {
	longtest.SkipByDefault(t)
	loseInitialSiteAndUnmountAddedSite(t, true)
	requireNoError(t, os.RemoveAll("bootstrapped.map_version"))
	checkCommandLine(t, "cluster bootstrap --timeout 4s", true, "no shard was created")
}

func TestAdditionToARestoredConfigurationIsNotRecordedAsCreated(t *testing.T) {
	writeSingleNodeConfig(t, "127.0.0.1:7400", "127.0.0.1:7401")
	requireNoError(t, config.WriteCreatedMapVersion(config.BootstrapRecordName, 2))
	for _, step := range []struct {
		line            string
		expectedVersion uint32
	}{{"node add fra 127.0.0.1", 2}, {"node add --shard fra 127.0.0.1", 0}, {"site add iad=127.0.0.1", 0}} {
		checkCommandLine(t, step.line, false, "")
		if version, _, err := config.ReadCreatedMapVersion(config.BootstrapRecordName); err != nil || version != step.expectedVersion {
			t.Errorf("after line=%q: got version=%d and err=%v, expected %d", step.line, version, err, step.expectedVersion)
		}
	}
}

// A backup has no bootstrap record, and the nodes may have kept a copy with a version that the addition reuses.
func TestAdditionToARestoredConfigurationWithoutARecordReplacesTheNodesCopies(t *testing.T) {
	writeSingleNodeConfig(t, "127.0.0.1:7400", "127.0.0.1:7401")
	text, err := os.ReadFile(config.FileName)
	requireNoError(t, err)
	text = append(text, "\n[[recoveries]]\nmap_version = 0\nshards = [{ name = \"fra/0\", replicas = [\"fra-0\"] }]\n"...)
	requireNoError(t, os.WriteFile(config.FileName, text, 0o600))
	checkCommandLine(t, "node add --shard fra 127.0.0.1", false, "")
	if version, isRecorded, err := config.ReadCreatedMapVersion(config.BootstrapRecordName); err != nil || !isRecorded || version != 0 {
		t.Errorf("got version=%d, isRecorded=%t and err=%v, expected a record of version 0", version, isRecorded, err)
	}
}

// The new record replaces the nodes' copies, which may be their only record of an earlier addition.
func TestAdditionWithoutARecordKeepsEarlierAdditionsRecorded(t *testing.T) {
	writeSingleNodeConfig(t, "127.0.0.1:7400", "127.0.0.1:7401")
	checkCommandLine(t, "site add iad=127.0.0.1", false, "")
	text, err := os.ReadFile(config.FileName)
	requireNoError(t, err)
	text = append(text, "\n[[recoveries]]\nmap_version = 1\nshards = [{ name = \"fra/0\", replicas = [\"fra-0\"] }]\n"...)
	requireNoError(t, os.WriteFile(config.FileName, text, 0o600))
	for range 2 { // The second addition must not record the first, which is uncreated.
		checkCommandLine(t, "node add --shard fra 127.0.0.1", false, "")
		if version, _, err := config.ReadCreatedMapVersion(config.BootstrapRecordName); err != nil || version != 1 {
			t.Errorf("got version=%d and err=%v, expected version 1, that of site=iad", version, err)
		}
	}
}

func TestNodeOfAnAddedSiteRefusesASecondCreationAfterARecovery(t *testing.T) {
	longtest.SkipByDefault(t)
	loseInitialSiteAndUnmountAddedSite(t, false)
	for _, removedPath := range []string{"bootstrapped.map_version", config.CreationRecordDirectoryName} { // Either record suffices.
		requireNoError(t, os.Rename(removedPath, "removed"))
		checkCommandLine(t, "cluster bootstrap --config elsewhere/cluster.toml --timeout 2s", true, "shardCount=1 shards are pending")
		requireNoError(t, os.Rename("removed", removedPath))
	}
}

// See journal/bug-second-bootstrap-without-a-record.md.
func TestKnownBugBootstrapRecreatesAnUnrecordedSiteAfterARecovery(t *testing.T) {
	longtest.SkipByDefault(t)
	knownbug.ExpectFailure(t, "Every shard has been created", func(t *testing.T) {
		loseInitialSiteAndUnmountAddedSite(t, false)
		requireNoError(t, os.RemoveAll("bootstrapped.map_version"))
		requireNoError(t, os.RemoveAll(config.CreationRecordDirectoryName))
		checkCommandLine(t, "cluster bootstrap --timeout 1m", true, "no shard was created")
	})
}
