package main

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/check"
	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestMergedRecordsOfARealClusterExposeOneWrongUnit(t *testing.T) {
	directory := t.TempDir()
	binary := filepath.Join(directory, "escrowd")
	requireSuccess(t, exec.Command("go", "build", "-o", binary, "../../cmd/escrowd").Run())
	t.Chdir(directory)
	dev, err := cluster.StartDev(t.Context(), binary, "dev", 3)
	requireSuccess(t, err)
	defer func() { requireSuccess(t, dev.Close()) }()
	executeCommand := func(command *cobra.Command, arguments ...string) error {
		command.SetArgs(arguments)
		return command.ExecuteContext(t.Context())
	}

	nodes := dev.ListNodes()
	var loads errgroup.Group
	for _, node := range []cluster.Node{nodes[0], nodes[3]} {
		loads.Go(func() error {
			return executeCommand(newLoadCommand(), "--url", node.URL, "--duration=2s", "--rate=30", "--output", node.Site)
		})
	}
	requireSuccess(t, loads.Wait())
	requireSuccess(t, executeCommand(newReadBackCommand(), "--url", nodes[6].URL, "--output=final", "fra", "iad"))
	requireSuccess(t, executeCommand(newCheckCommand(), "--clock-tolerance=10ms", "--progress-timeout=1m", "fra", "iad", "final"))

	for limitError, promise := range map[int64]check.Promise{-1: check.NoOversell, 1: check.TrueSoldOut} {
		merged, err := record.ReadFiles("fra", "iad", "final")
		requireSuccess(t, err)
		for index, call := range merged.Calls {
			if call.Operation == record.CreatePool {
				merged.Calls[index].Quantity += limitError
			}
		}
		report := check.VerifyRecord(merged, check.Options{ProgressTimeout: time.Minute, ClockTolerance: 10 * time.Millisecond})
		if len(report.Violations[promise]) == 0 || len(report.Violations[check.Reports]) == 0 {
			t.Errorf("limitError=%d: expected violations of %q and %q, got %v", limitError, promise, check.Reports, report)
		}
	}
}
