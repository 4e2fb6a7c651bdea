package sim

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// loadArchivedDisk returns a disk with the files of one directory of archive.
func loadArchivedDisk(t *testing.T, archive fs.FS, directory string) *disk.MemoryFS {
	t.Helper()
	loaded := disk.NewMemoryFS()
	names, _ := fs.Glob(archive, directory+"/*")
	for _, name := range names {
		data, readErr := fs.ReadFile(archive, name)
		file, openErr := loaded.OpenFile(path.Base(name))
		if err := errors.Join(readErr, openErr); err != nil {
			t.Fatal(err)
		}
		_, writeErr := file.WriteAt(data, 0)
		if err := errors.Join(writeErr, file.Sync(), file.Close(), loaded.SyncDirectory()); err != nil {
			t.Fatal(err)
		}
	}
	return loaded
}

// The simulator of commit 0bc6e99 wrote the fixture. Shard 2 granted storedID, and then proposed an entry of
// 65 MiB, which exceeds a transport frame. Only node 2 has that entry, and that commit never serves the shard again.
func TestDirectoriesStoppedByOversizedEntryServe(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const storedID, storedUnits = "@s0:r8", 7
	archive, err := zip.OpenReader("testdata/oversized-entry.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	scenario := &scenario{Simulator: New(Config{ShardCounts: []int{3}, Trace: openTrace(t)}), t: t}
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.Kill(node)
		scenario.nodes[node].fs = loadArchivedDisk(t, archive, fmt.Sprint(node.GetIndex()))
		scenario.Start(node)
	}
	stored := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: storedID})
	scenario.require(scenario.getHome(storedID) == topology.MakeShardID(0, 2) && stored.Response.Grant.Remaining == storedUnits,
		"%v, expected remaining=%d from shard 2", stored, storedUnits)
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(storedID, "", 0))
	scenario.expectUnits(0, 0)
}
