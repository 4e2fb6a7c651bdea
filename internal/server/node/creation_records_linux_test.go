package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// The read of a FIFO without a writer blocks like one of a hung disk.
func TestHungConfigurationDiskPreventsACreationWithoutBlocking(t *testing.T) {
	cluster, directory := apitest.NewCluster(3, "fra"), t.TempDir()
	fifoPath := filepath.Join(directory, config.BootstrapRecordName)
	if err := syscall.Mkfifo(fifoPath, 0o600); err != nil {
		t.Fatal(err)
	}
	records := &creationRecords{getCluster: func() *topology.Cluster { return cluster }, logger: slog.New(slog.DiscardHandler), configDirectory: directory}
	paths := make(chan string, 2)
	go func() {
		paths <- records.FindRecord(0)
		records.timeout = time.Hour // No later call may wait.
		records.SaveRecord(1)
		paths <- records.FindRecord(0)
	}()
	for range cap(paths) {
		select {
		case path := <-paths:
			if path == "" {
				t.Error("got no record, expected the hung disk to count as one")
			}
		case <-time.After(20 * time.Second):
			t.Fatal("the hung disk blocks the caller")
		}
	}

	writer, err := os.OpenFile(fifoPath, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Remove(fifoPath), writer.Close()); err != nil {
		t.Fatal(err)
	}
	for records.pendingCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	if unsavedPath, savedPath := records.FindRecord(0), records.FindRecord(1); unsavedPath != "" || savedPath == "" {
		t.Errorf("got unsavedPath=%q and savedPath=%q, expected only the second", unsavedPath, savedPath)
	}
}
