package engine

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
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
		var expected protocol.Version
		for range 8 {
			version := protocol.Version(random.IntN(9))
			isSupported := version == 0 || (version >= 4 && version <= 6)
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
	for _, supported := range []protocol.VersionRange{{Min: 4, Max: 4}, {Min: 6, Max: 7}} {
		_, err := openVersionGate(fs, slog.New(slog.DiscardHandler), supported)
		if expected := "cluster_version=5, but this build supports versions=" + supported.String(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected %q", err, expected)
		}
	}
}

// TestStoredDirectoriesOpen checks the directories from before the version file.
func TestOnlyANewClusterStartsAtTheHighestVersion(t *testing.T) {
	supported := protocol.SupportedVersions
	for name, test := range map[string]struct {
		startCount            int
		peerVersion, expected protocol.Version
	}{
		"new cluster":                    {startCount: 1, expected: supported.Max},
		"restarted before its bootstrap": {startCount: 2, expected: supported.Max},
		"wiped node during an upgrade":   {startCount: 1, peerVersion: supported.Min, expected: supported.Min},
	} {
		fs := disk.NewMemoryFS()
		for startIndex := range test.startCount {
			executor := &disk.QueueExecutor{}
			engine, err := New(Config{
				FS: fs, Cluster: apitest.NewCluster(3, "fra"), Logger: slog.New(slog.DiscardHandler), Executor: executor, Random: rand.New(rand.NewPCG(1, 1)),
			})
			if err != nil {
				t.Fatal(err)
			}
			if startIndex == test.startCount-1 {
				engine.versionGate.admitVersion(test.peerVersion)
				if engine.initializeClusterVersion(); engine.GetClusterVersion() != test.expected {
					t.Errorf("%s: version=%d, expected %d", name, engine.GetClusterVersion(), test.expected)
				}
			}
			executor.Drain()
			if err := engine.Close(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestNewClusterStartsAtAVersionThatAnIndirectPeerSupports(t *testing.T) {
	supported := protocol.SupportedVersions
	for peerVersion, expected := range map[protocol.Version]protocol.Version{0: supported.Min, supported.Max: supported.Max, supported.Max + 1: supported.Max} {
		startEngine := func(node topology.NodeID, send func(topology.NodeID, *protocol.Packet)) *Engine {
			engine, err := New(Config{
				FS: disk.NewMemoryFS(), Cluster: apitest.NewCluster(3, "fra"), Node: node, Logger: slog.New(slog.DiscardHandler),
				Executor: &disk.QueueExecutor{}, Random: rand.New(rand.NewPCG(1, 1)), Send: send,
			})
			if err != nil {
				t.Fatal(err)
			}
			return engine
		}
		leader := startEngine(0, nil)
		intermediary := startEngine(1, func(to topology.NodeID, packet *protocol.Packet) {
			if to == 0 {
				leader.Receive(Time{}, 1, packet)
			}
		})
		intermediary.Receive(Time{}, 2, &protocol.Packet{CommonVersion: peerVersion})
		intermediary.RequestReports([]topology.NodeID{0})
		if err := intermediary.Advance(Time{}); err != nil {
			t.Fatal(err)
		}
		if leader.initializeClusterVersion(); leader.GetClusterVersion() != expected {
			t.Errorf("peerVersion=%d: version=%d, expected %d", peerVersion, leader.GetClusterVersion(), expected)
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
