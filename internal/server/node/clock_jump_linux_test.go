package node

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestOnlyAForwardJumpOfTheWallClockIsReported(t *testing.T) {
	uptime, _ := readBootClock()
	now := time.Now()
	bootTime := time.Duration(now.UnixNano()) - uptime
	for name, testCase := range map[string]struct {
		last      clockReading
		pause     time.Duration
		hasJumped bool
	}{
		"memory snapshot":            {last: clockReading{uptime, bootTime - time.Hour}, hasJumped: true},
		"reboot":                     {},
		"suspend or stopped process": {last: clockReading{1, bootTime}},
		"small step":                 {last: clockReading{uptime, bootTime - minClockJump/2}},
		"step back":                  {last: clockReading{uptime, bootTime + time.Hour}},
		"restarted sandbox":          {last: clockReading{uptime + time.Hour, bootTime - 2*time.Hour}},
		"pause between the readings": {last: clockReading{uptime - time.Hour, bootTime}, pause: time.Hour},
	} {
		detector := clockJumpDetector{memory: &disk.BootMemory{Bytes: make([]byte, clockReadingSize)}, last: testCase.last}
		if err := detector.checkClocks(uptime-testCase.pause, now); errors.Is(err, errClockJump) != testCase.hasJumped {
			t.Errorf("%s: error=%v, expected hasJumped=%t", name, err, testCase.hasJumped)
		}
		if err := detector.checkClocks(uptime, now); err != nil {
			t.Errorf("%s: the next reading has error=%v", name, err)
		}
	}
}

func runNode(t *testing.T, config Config) (node *Node, stopNode func()) {
	t.Helper()
	node, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := node.Run(ctx); err != nil {
			t.Error(err)
		}
	}()
	stopNode = func() { cancel(); <-done }
	t.Cleanup(stopNode)
	return node, stopNode
}

func isReplicaProven(node *Node) (isProven bool) {
	node.runOnLoop(func() {
		isProven = slices.ContainsFunc(node.engine.GetReplicaManager().GetStatus(), func(status shard.ReplicaStatus) bool { return status.IsProven })
	})
	return isProven
}

// prepareVoter returns the configuration of a voter with a watermark. It and its peers have stopped.
func prepareVoter(t *testing.T) (config Config) {
	directory, err := os.MkdirTemp(DefaultWatermarkDirectory, "escrowd-test") //nolint:usetesting // A watermark needs a tmpfs.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	cluster := apitest.NewCluster(3, "a")
	cluster.ID = t.Name()
	for index := range cluster.Sites[0].Nodes {
		var unused topology.Node
		listener := apitest.Listen(t, &unused)
		cluster.Sites[0].Nodes[index].PeerAddress = listener.Addr().String()
		_ = listener.Close()
	}
	var nodes []*Node
	var stops []func()
	for _, id := range cluster.ListNodes() {
		config = Config{Cluster: cluster, Node: id, DataDirectory: t.TempDir(), WatermarkDirectory: directory, Logger: slog.New(slog.DiscardHandler)}
		node, stopNode := runNode(t, config)
		nodes, stops = append(nodes, node), append(stops, stopNode)
	}
	apitest.WaitUntil(t, "every voter has proof and a watermark", func() bool {
		for _, voter := range nodes {
			_, _ = voter.Bootstrap(false)
		}
		return !slices.ContainsFunc(nodes, func(voter *Node) bool {
			isRecovering := true
			voter.runOnLoop(func() {
				isRecovering = voter.hasUnprovenReplica() || slices.Max(voter.watermarks[shard.ListWatermarkFiles(cluster, 0)[0]].Bytes) == 0
			})
			return isRecovering
		})
	})
	for _, stopNode := range stops {
		stopNode()
	}
	return config
}

// rewindBootTime makes the saved reading one from an hour ago, with the same uptime.
func rewindBootTime(memory *disk.BootMemory) time.Duration {
	bootTime := time.Duration(binary.LittleEndian.Uint64(memory.Bytes[8:])) - time.Hour
	binary.LittleEndian.PutUint64(memory.Bytes[8:], uint64(bootTime))
	return bootTime
}

func TestVoterLosesItsProofAtAClockJump(t *testing.T) {
	for name, isRunning := range map[string]bool{"running process": true, "stopped process": false} {
		t.Run(name, func(t *testing.T) {
			config := prepareVoter(t)
			node, stopNode := runNode(t, config)
			if !isReplicaProven(node) {
				t.Fatal("a restart without a jump has lost the proof")
			}
			time.Sleep(100 * time.Millisecond) // The watermark follows the sync of the new run.
			if isRunning {
				node.runOnLoop(func() { node.clockJumps.last.bootTime = rewindBootTime(node.clockJumps.memory) })
				if isReplicaProven(node) {
					t.Error("the running voter has kept its proof")
				}
			} else {
				stopNode()
				memory, err := disk.OpenBootMemory(config.WatermarkDirectory, formatClockKey(config.Cluster, config.Node), clockReadingSize)
				if err != nil {
					t.Fatal(err)
				}
				rewindBootTime(memory)
				_ = memory.Close()
			}
			for startIndex := range 2 {
				stopNode()
				if node, stopNode = runNode(t, config); isReplicaProven(node) {
					t.Errorf("the voter has proof at startIndex=%d after the jump", startIndex)
				}
			}
		})
	}
}
