package engine

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

var newFixturePath = flag.String("write-fixture", "", "save the data directory that this build writes to a new `zip` file")

const (
	fixtureWallMillis = 1_800_000_000_000
	// fixtureGrantCount is enough for a checkpoint, followed by entries that are only in the WAL.
	fixtureGrantCount = 100
)

// singleNode runs an engine with one replica on a real directory, in simulated time.
type singleNode struct {
	t        *testing.T
	engine   *Engine
	executor disk.QueueExecutor
	now      Time
	response *protocol.Response
}

func openSingleNode(t *testing.T, path string) (node *singleNode, closeNode func()) {
	t.Helper()
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	node = &singleNode{t: t, now: Time{WallMillis: fixtureWallMillis}}
	node.engine, err = New(Config{
		Cluster: &topology.Cluster{ID: "fixture", ReplicaCount: 1, Sites: []topology.Site{
			{Name: "fra", ShardCount: 1, Nodes: []topology.Node{{Name: "fra-0", Host: "fra-0"}}},
		}},
		FS: directory, Executor: &node.executor, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		Logger: slog.New(slog.DiscardHandler), Tuning: shard.Tuning{CheckpointBytes: 256 << 10},
		Respond: func(_ uint64, response *protocol.Response) { node.response = new(*response) },
	})
	if err != nil {
		t.Fatal(err)
	}
	node.engine.GetReplicaManager().Bootstrap(false)
	return node, func() {
		node.executor.Drain()
		_, _ = node.engine.Close(), directory.Close()
	}
}

func (node *singleNode) execute(request protocol.Request) protocol.Response {
	node.t.Helper()
	node.response = nil
	node.engine.Submit(node.now, 0, &request)
	for node.response == nil { // The router's timeout ends the loop.
		node.now.Monotonic += time.Millisecond
		node.executor.Drain()
		if err := node.engine.Advance(node.now); err != nil {
			node.t.Fatal(err)
		}
	}
	return *node.response
}

// listFixtureRequests must only ever grow at its end, and then only for new fixtures.
func listFixtureRequests() []protocol.Request {
	requests := []protocol.Request{{Operation: protocol.OperationCreatePool, Pool: "show", Quantity: 2*fixtureGrantCount + 10}}
	for index := range fixtureGrantCount {
		requests = append(requests, protocol.Request{Operation: protocol.OperationGrant, ID: fmt.Sprint("order-", index), Pool: "show", Quantity: 2})
	}
	return append(requests, []protocol.Request{
		{Operation: protocol.OperationGrant, ID: "held", Pool: "show", Quantity: 4, TTLMillis: 60_000},
		{Operation: protocol.OperationGrant, ID: "confirmed", Pool: "show", Quantity: 3, TTLMillis: 60_000},
		{Operation: protocol.OperationConfirm, ID: "confirmed"},
		{Operation: protocol.OperationGrant, ID: "refused", Pool: "show", Quantity: 4},
		{Operation: protocol.OperationRelease, ID: "order-0", ReleaseID: "refund", Quantity: 1},
		{Operation: protocol.OperationCancel, ID: "cancelled"},
		{Operation: protocol.OperationAdjust, ID: "raise", Pool: "show", Quantity: 7},
	}...)
}

// TestStoredDirectoriesOpen replays every request on data directories that earlier builds wrote.
// A fixture is never replaced: a new format version adds one, with -write-fixture.
func TestStoredDirectoriesOpen(t *testing.T) {
	freshPath := t.TempDir()
	fresh, closeFresh := openSingleNode(t, freshPath)
	var expected []protocol.Response
	for _, request := range listFixtureRequests() {
		response := fresh.execute(request)
		response.Replayed, response.Grant.Version = true, 0 // No fixture has versions.
		expected = append(expected, response)
	}
	for index, request := range listFixtureRequests() {
		expected[index].GrantState = fresh.execute(request).GrantState
	}
	closeFresh()
	if *newFixturePath != "" {
		writeFixture(t, freshPath)
	}

	archivePaths, _ := filepath.Glob("testdata/format-*.zip")
	if len(archivePaths) == 0 {
		t.Fatal("testdata has no fixture")
	}
	for _, archivePath := range archivePaths {
		storedPath := extractFixture(t, archivePath)
		stored, closeStored := openSingleNode(t, storedPath)
		for index, request := range listFixtureRequests() {
			actual := stored.execute(request)
			if actual.Routing = expected[index].Routing; !reflect.DeepEqual(actual, expected[index]) {
				t.Errorf("%s: request=%+v got %+v, expected %+v", archivePath, request, actual, expected[index])
			}
		}
		if version := stored.engine.GetClusterVersion(); version != protocol.SupportedVersions.Min {
			t.Errorf("%s: clusterVersion=%d, expected %d", archivePath, version, protocol.SupportedVersions.Min)
		}
		closeStored()
		stored, closeStored = openSingleNode(t, storedPath)
		stored.execute(protocol.Request{Operation: protocol.OperationGetGrant, ID: "held"}) // The shard time starts with the replica.
		for _, jump := range []time.Duration{time.Minute, timing.ExpiryGracePeriod} {       // The first is a stall.
			stored.now = Time{Monotonic: stored.now.Monotonic + jump, WallMillis: stored.now.WallMillis + jump.Milliseconds()}
			stored.execute(protocol.Request{Operation: protocol.OperationGetGrant, ID: "held"})
		}
		report := stored.execute(protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{}}).Report
		if expected := []protocol.PoolCounters{{Pool: "show", Limit: 217, Allocated: 202, Free: 15, KnownLimit: protocol.KnownLimit{Version: 1, Limit: 217}}}; report == nil || !reflect.DeepEqual(report.Pools, expected) {
			t.Errorf("%s: report=%+v after the hold expired, expected %+v", archivePath, report, expected)
		}
		closeStored()
	}
}

func extractFixture(t *testing.T, archivePath string) (directoryPath string) {
	t.Helper()
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	directoryPath = t.TempDir()
	if err := os.CopyFS(directoryPath, archive); err != nil {
		t.Fatal(err)
	}
	for _, name := range shard.ListOriginFiles() { // They would mark the extracted files as a copy.
		if err := os.RemoveAll(filepath.Join(directoryPath, name)); err != nil {
			t.Fatal(err)
		}
	}
	return directoryPath
}

func writeFixture(t *testing.T, directoryPath string) {
	t.Helper()
	file, err := os.OpenFile(*newFixturePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	archive := zip.NewWriter(file)
	if err := errors.Join(archive.AddFS(os.DirFS(directoryPath)), archive.Close(), file.Close()); err != nil {
		t.Fatal(err)
	}
}
