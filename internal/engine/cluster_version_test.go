package engine

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func openTestGate(t *testing.T, fs disk.FS) *versionGate {
	t.Helper()
	gate, err := openVersionGate(fs, slog.New(slog.DiscardHandler), protocol.VersionRange{Min: 4, Max: 6})
	if err != nil {
		t.Fatal(err)
	}
	return gate
}

func TestSavedVersionIsTheHighestAdmittedAcrossRestarts(t *testing.T) {
	for seed := range uint64(50) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), disk.NewMemoryFS()
		expected := protocol.Version(4)
		for range 8 {
			version := protocol.Version(random.IntN(9))
			isSupported := version <= 6
			if isSupported {
				expected = max(expected, version)
			}
			isAdmitted := openTestGate(t, fs).admitVersion(version)
			if saved := openTestGate(t, fs).getVersion(); isAdmitted != isSupported || saved != expected {
				t.Fatalf("seed=%d version=%d: is_admitted=%t saved=%d, expected %t and %d", seed, version, isAdmitted, saved, isSupported, expected)
			}
		}
	}
}

func TestBuildWithoutTheSavedVersionRefusesToStart(t *testing.T) {
	fs := disk.NewMemoryFS()
	openTestGate(t, fs).admitVersion(5)
	_, err := openVersionGate(fs, slog.New(slog.DiscardHandler), protocol.VersionRange{Min: 3, Max: 4})
	if expected := "cluster_version=5, but this build supports versions=3-4"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("err=%v, expected %q", err, expected)
	}
}

func TestOpeningSavesTheLowestSupportedVersion(t *testing.T) {
	fs := disk.NewMemoryFS()
	for _, test := range []struct{ minVersion, expected protocol.Version }{{4, 4}, {7, 7}, {6, 7}} {
		if _, err := openVersionGate(fs, slog.New(slog.DiscardHandler), protocol.VersionRange{Min: test.minVersion, Max: 8}); err != nil {
			t.Fatal(err)
		}
		if stored, err := storage.ReadAtomicFile(fs, clusterVersionFileName); err != nil || protocol.Version(stored[0]) != test.expected {
			t.Errorf("test=%+v: stored=%v err=%v", test, stored, err)
		}
	}
}

func TestDamagedVersionFileIsRestoredFromPeers(t *testing.T) {
	fs := disk.NewMemoryFS()
	if _, err := fs.OpenFile(clusterVersionFileName); err != nil {
		t.Fatal(err)
	}
	openTestGate(t, fs).admitVersion(5)
	if version := openTestGate(t, fs).getVersion(); version != 5 {
		t.Errorf("version=%d, expected 5", version)
	}
}

func TestPacketsSpreadTheVersionAndNewerOnesAreDropped(t *testing.T) {
	const peer = topology.NodeID(1)
	var responseVersion protocol.Version
	engine, err := New(Config{
		FS: disk.NewMemoryFS(), Cluster: apitest.NewCluster(3, "fra"), Logger: slog.New(slog.DiscardHandler),
		Executor: &disk.QueueExecutor{}, Random: rand.New(rand.NewPCG(1, 1)),
		Send: func(_ topology.NodeID, packet *protocol.Packet) {
			if len(packet.StatusMessages) > 1 {
				t.Error("the packet of an unsupported version got a response")
			} else if len(packet.StatusMessages) == 1 {
				responseVersion = packet.ClusterVersion
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	highest := protocol.SupportedVersions.Max
	for _, version := range []protocol.Version{highest + 1, highest} {
		engine.Receive(Time{}, peer, &protocol.Packet{ClusterVersion: version, StatusMessages: []protocol.StatusMessage{{}}})
	}
	if err := engine.Advance(Time{}); err != nil || responseVersion != highest {
		t.Errorf("err=%v response_version=%d, expected %d", err, responseVersion, highest)
	}
}
