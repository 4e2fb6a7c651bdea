package cli

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

func hasBackedUp(name, text string) bool {
	paths, _ := filepath.Glob(filepath.Join("backup", name))
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path)
		return bytes.Contains(content, []byte(text))
	})
}

func waitForBackup(t *testing.T, name, text string) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !hasBackedUp(name, text); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the backup has no file=%q with text=%q", name, text)
		}
	}
}

func startFollowingBackup(t *testing.T, options string) {
	root := NewRootCommand()
	root.SetArgs(strings.Fields("cluster backup backup --follow --timeout 1s " + options))
	root.SetErr(t.Output())
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- root.ExecuteContext(ctx) }()
	t.Cleanup(func() {
		cancel()
		requireNoError(t, <-result)
	})
}

func TestFollowingBackupReplacesItsRemovedFiles(t *testing.T) {
	longtest.SkipByDefault(t)
	startSecuredCluster(t, nil)
	checkCommandLine(t, "pool create show 10", false, "")
	checkCommandLine(t, "grant create show 1 --id first-order", false, "")
	startFollowingBackup(t, "")
	removeFiles := func(pattern string) {
		paths, _ := filepath.Glob(filepath.Join("backup", pattern))
		for _, path := range paths {
			requireNoError(t, os.RemoveAll(path))
		}
	}
	for _, remove := range []func(){
		func() {},
		func() { removeFiles("*.state") },
		func() { removeFiles("backup") },
		func() { removeFiles(config.FileName) },
		func() { requireNoError(t, os.Rename("backup", "moved")) },
	} {
		remove()
		for name, text := range map[string]string{"*.records*": "first-order", "copy-0-2-0.state": "", "backup": "", config.FileName: "cluster_id"} {
			waitForBackup(t, name, text)
		}
	}
}

func TestFollowingBackupAdoptsAReplacedAuthorityAndToken(t *testing.T) {
	longtest.SkipByDefault(t)
	startSecuredCluster(t, nil)
	checkCommandLine(t, "pool create show 10", false, "")
	checkCommandLine(t, "grant create show 1 --id first-order", false, "")
	checkCommandLine(t, "init --dir other fra=a,b,c", false, "")
	startFollowingBackup(t, "--ca-file other/"+caPath+" --token-file other/private/admin.token")
	waitForBackup(t, "*.state", "")
	for _, path := range []string{caPath, "private/admin.token"} {
		requireNoError(t, config.ReplaceFile("other/"+path, readTestFile(t, path), 0o600))
	}
	waitForBackup(t, "*.records*", "first-order")
}

func TestOnlyASuccessfulBackupReplacesASufficientConfiguration(t *testing.T) {
	longtest.SkipByDefault(t)
	startSecuredCluster(t, nil)
	checkCommandLine(t, "pool create show 10", false, "")
	checkCommandLine(t, "cluster backup backup", false, "")
	savedPath, original := "backup/"+config.FileName, readTestFile(t, config.FileName)
	requireNoError(t, os.WriteFile("edited.toml", append([]byte("# edited\n"), original...), 0o600))
	checkRefusedEdit(t, "cluster backup backup --config edited.toml --timeout 1s --token-file private/read.token", "incomplete", savedPath)
	checkCommandLine(t, "cluster backup backup --config edited.toml", false, "")
	if !hasBackedUp(config.FileName, "# edited") {
		t.Error("a successful backup kept the previous configuration")
	}

	checkCommandLine(t, "cluster recover fra/0 --force --timeout 60s", false, "")
	checkCommandLine(t, "cluster backup backup", false, "")
	checkRefusedEdit(t, "cluster backup backup --config edited.toml --timeout 1s", "that the configuration lacks", savedPath)
}

func TestRestoreTakesTheBackupsConfigurationInPlace(t *testing.T) {
	longtest.SkipByDefault(t)
	startSecuredCluster(t, nil)
	checkCommandLine(t, "cluster backup backup", false, "")
	checkCommandLine(t, "cluster recover --site fra --config backup/cluster.toml --from backup/", false, "fra/0")
}

func TestBackupAndRecoveryExitWithUnavailableIfNoNodeResponds(t *testing.T) {
	t.Chdir(t.TempDir())
	basePort, err := devcluster.FindFreePorts(t.Context(), 6)
	requireNoError(t, err)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Directory: ".", SiteCount: 1, NodesPerSite: 3, BasePort: basePort, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	cluster.Stop()
	runRemoteSteps(t, []remoteStep{
		{"cluster backup backup --timeout 100ms", exitUnavailable, "the backup is incomplete"},
		{"cluster recover --site fra --timeout 100ms", exitUnavailable, "no node of the configuration responds"},
	})
}

// A confirm can take effect 2 minutes after its 503, in addition to the margin of 1 minute for any call.
func TestRecoveryAdvisesAnExportThatIncludesDetachedCalls(t *testing.T) {
	longtest.SkipByDefault(t)
	startSecuredCluster(t, nil)
	runRemoteSteps(t, []remoteStep{{"cluster recover fra/0 --force --timeout 60s", 0, "from 3 minutes before the earliest KNOWN UNTIL"}})
}
