package devcluster

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/server/transport/emulation"
)

const failureFileName = "fail-to-start"

// TestMain lets the test binary stand in for a node, and for a supervisor that can be killed.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) > 1 && os.Args[1] == "serve":
		err = runFakeNode()
	case len(os.Args) > 2 && os.Args[1] == "supervise":
		if _, err = Start(context.Background(), Options{Directory: os.Args[2]}); err == nil {
			time.Sleep(time.Minute)
		}
	default:
		os.Exit(m.Run())
	}
	fmt.Println(err)
	os.Exit(1)
}

func runFakeNode() error {
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	configPath, name, dataDirectory := flags.String("config", "", ""), flags.String("node", "", ""), flags.String("data-dir", "", "")
	flags.String("emulated-links", "", "")
	_ = flags.Parse(os.Args[2:])
	if message, err := os.ReadFile(filepath.Join(*dataDirectory, failureFileName)); err == nil {
		return fmt.Errorf("%s", message)
	}
	file, err := config.Load(*configPath)
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(*dataDirectory, "wal"), nil, 0o600); err != nil {
		return err
	}
	id, _ := file.Cluster.FindNode(*name)
	return http.ListenAndServe(file.Cluster.GetNode(id).ClientAddress, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"complete": true}`)
	}))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("err=%v, expected %q", err, expected)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout expired waiting until %s", description)
		}
	}
}

// startTestCluster starts 2 sites of 2 nodes, in a directory whose path is too long for a socket.
func startTestCluster(t *testing.T) *Cluster {
	t.Helper()
	basePort, err := FindFreePorts(t.Context(), 8)
	requireNoError(t, err)
	directory := filepath.Join(t.TempDir(), strings.Repeat("long name ", 15))
	cluster, err := Start(t.Context(), Options{Directory: directory, SiteCount: 2, NodesPerSite: 2, BasePort: basePort})
	requireNoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

func readFirstNode(t *testing.T, cluster *Cluster) ManifestNode {
	t.Helper()
	manifest, err := ReadManifest(cluster.directory)
	requireNoError(t, err)
	return manifest.Sites[0].Nodes[0]
}

func TestNodeFaultsAreInForceOnReturn(t *testing.T) {
	cluster := startTestCluster(t)
	sendFault := func(action string, names ...string) error {
		return SendFault(t.Context(), cluster.directory, Fault{Action: action, Nodes: names})
	}
	client := &http.Client{Timeout: 200 * time.Millisecond}
	original := readFirstNode(t, cluster)

	for range 2 {
		requireNoError(t, sendFault("pause", "fra-0"))
	}
	if cluster.nodes[0].isReady(t.Context(), client) {
		t.Error("a paused node responded")
	}
	requireNoError(t, sendFault("resume", "fra-0"))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))

	requireErrorText(t, sendFault("kill", "fra-0", "fra-9"), `node="fra-9"`)
	requireNoError(t, sendFault("start", "fra-0"))
	if node := readFirstNode(t, cluster); node != original {
		t.Errorf("node=%+v after a rejected kill and a redundant start, expected %+v", node, original)
	}

	requireNoError(t, sendFault("kill", "fra-0"))
	if node := readFirstNode(t, cluster); node.Running || syscall.Kill(node.PID, 0) == nil {
		t.Errorf("node=%+v exists after kill", node)
	}
	requireErrorText(t, sendFault("pause", "fra-0"), "down")
	requireNoError(t, sendFault("start", "fra-0"))

	killed := readFirstNode(t, cluster)
	requireNoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
	requireNoError(t, sendFault("start", "fra-0"))
	if node := readFirstNode(t, cluster); !node.Running || node.PID == killed.PID {
		t.Errorf("node=%+v after kill(2) and start, expected a new process", node)
	}
}

func TestSlowNodeStopsRepeatedlyUntilResume(t *testing.T) {
	cluster := startTestCluster(t)
	client := &http.Client{Timeout: 100 * time.Millisecond}
	isReady := func() bool { return cluster.nodes[0].isReady(t.Context(), client) }
	slow := Fault{Action: "slow", Nodes: []string{"fra-0"}, StopDuration: 300 * time.Millisecond}
	requireErrorText(t, SendFault(t.Context(), cluster.directory, slow), "run=0s")
	slow.RunDuration = 50 * time.Millisecond
	requireNoError(t, SendFault(t.Context(), cluster.directory, slow))
	for range 2 {
		waitUntil(t, "the slow node runs", isReady)
		waitUntil(t, "the slow node stops", func() bool { return !isReady() })
	}
	requireNoError(t, cluster.SlowNode("fra-0", time.Hour, time.Millisecond))
	if time.Sleep(slow.StopDuration); isReady() {
		t.Error("a replaced slowdown has resumed the node")
	}
	requireNoError(t, cluster.ResumeNode("fra-0"))
	waitUntil(t, "the resumed node runs", isReady)
}

func TestFaultsMayOverlap(t *testing.T) {
	cluster := startTestCluster(t)
	names := []string{"fra-0", "fra-1", "iad-0"}
	var group sync.WaitGroup
	for _, action := range []string{"kill", "start", "pause", "resume", "kill", "start", "pause"} {
		group.Go(func() {
			if err := SendFault(t.Context(), cluster.directory, Fault{Action: action, Nodes: names}); err != nil {
				requireErrorText(t, err, "cannot pause a node that is down")
			}
		})
	}
	group.Wait()
	requireNoError(t, cluster.ApplyFault(Fault{Action: "start", Nodes: names}))
	requireNoError(t, cluster.ApplyFault(Fault{Action: "resume", Nodes: names}))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
}

func TestLinkFaultsReachOtherMappings(t *testing.T) {
	cluster := startTestCluster(t)
	links, err := emulation.Open(filepath.Join(cluster.directory, linksFileName))
	requireNoError(t, err)
	sites := []string{"iad", "fra"}
	for _, step := range []struct {
		fault    Fault
		expected string
	}{
		{Fault{Action: "cut", Sites: sites, OneWay: true}, "true false 80ms"},
		{Fault{Action: "heal", Sites: []string{"fra", "iad"}}, "false false 80ms"},
		{Fault{Action: "cut", Sites: sites}, "true true 80ms"},
		{Fault{Action: "rtt", Sites: sites, RoundTrip: time.Second}, "true true 1s"},
		{Fault{Action: "heal"}, "false false 1s"},
	} {
		requireNoError(t, SendFault(t.Context(), cluster.directory, step.fault))
		if state := fmt.Sprint(links.IsCut(1, 0), links.IsCut(0, 1), links.GetRoundTrip(0, 1)); state != step.expected {
			t.Errorf("state=%q after fault=%+v, expected %q", state, step.fault, step.expected)
		}
	}
	requireErrorText(t, cluster.CutLink("fra", "mars", false), `site="mars"`)
	requireErrorText(t, cluster.ApplyFault(Fault{Action: "heal", Sites: sites[:1]}), "needs 2 sites")
	requireErrorText(t, cluster.SetRoundTrip("fra", "iad", -time.Second), "rtt=-1s")
}

func TestDataIsCopiedWipedAndRestored(t *testing.T) {
	cluster := startTestCluster(t)
	path, copyDirectory := filepath.Join(readFirstNode(t, cluster).DataDirectory, "state"), t.TempDir()
	requireNoError(t, os.WriteFile(path, []byte("old"), 0o600))
	requireNoError(t, cluster.CopyData("fra-0", copyDirectory))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	requireErrorText(t, cluster.WipeNode("fra-0"), "running")

	requireNoError(t, cluster.KillNode("fra-0"))
	requireNoError(t, cluster.WipeNode("fra-0"))
	if _, err := os.Stat(path); err == nil {
		t.Error("the file survived the wipe")
	}
	requireNoError(t, cluster.RestoreData("fra-0", copyDirectory))
	if content, err := os.ReadFile(path); string(content) != "old" {
		t.Errorf("content=%q, err=%v after the restore", content, err)
	}
}

func TestClusterResumesWithItsLayout(t *testing.T) {
	first := startTestCluster(t)
	node, options := readFirstNode(t, first), Options{Directory: first.directory}
	_, err := Start(t.Context(), options)
	requireErrorText(t, err, "another dev cluster")
	requireNoError(t, config.Edit(first.file.Path, (*config.File).Save)) // It must not wait for the cluster's lock.
	requireNoError(t, first.SetRoundTrip("fra", "iad", time.Second))
	requireNoError(t, first.CutLink("fra", "iad", false))
	requireNoError(t, first.PauseNode("fra-0"))
	first.Stop()
	_, err = ReadManifest(first.directory)
	requireErrorText(t, err, "no dev cluster")
	requireErrorText(t, SendFault(t.Context(), first.directory, Fault{Action: "heal"}), "no dev cluster")

	_, err = Start(t.Context(), Options{Directory: first.directory, SiteCount: 3})
	requireErrorText(t, err, "sites=3 differs from sites=2")

	listener, err := net.Listen("tcp", first.GetLayout().GetNode(1).PeerAddress)
	requireNoError(t, err)
	_, err = Start(t.Context(), options)
	requireErrorText(t, err, listener.Addr().String())
	requireNoError(t, listener.Close())

	failurePath := filepath.Join(node.DataDirectory, failureFileName)
	requireNoError(t, os.WriteFile(failurePath, []byte("injected failure"), 0o600))
	_, err = Start(t.Context(), options)
	requireErrorText(t, err, "injected failure")
	requireNoError(t, os.Remove(failurePath))

	second, err := Start(t.Context(), options)
	requireNoError(t, err)
	defer second.Stop()
	if layout := second.GetLayout(); layout.ID != first.GetLayout().ID || layout.ReplicaCount != 1 || readFirstNode(t, second).URL != node.URL {
		t.Errorf("resumed layout=%+v, expected %+v", layout, first.GetLayout())
	}
	if second.links.IsCut(0, 1) || second.links.GetRoundTrip(0, 1) != time.Second {
		t.Error("expected healed links with the stored round trip")
	}
}

func TestStartRefusesADirectoryWhoseDataIsDeleted(t *testing.T) {
	cluster := startTestCluster(t)
	cluster.Stop()
	startAndStop := func() error {
		resumed, err := Start(t.Context(), Options{Directory: cluster.directory})
		if err == nil {
			resumed.Stop()
		}
		return err
	}
	requireNoError(t, os.RemoveAll(cluster.nodes[0].dataDirectory))
	requireNoError(t, startAndStop())

	requireNoError(t, os.RemoveAll(filepath.Join(cluster.directory, "data")))
	for range 2 { // A refusal must create no data directory.
		requireErrorText(t, startAndStop(), "has no node's data")
	}

	requireNoError(t, os.MkdirAll(cluster.nodes[0].dataDirectory, 0o700))
	requireErrorText(t, startAndStop(), "has no node's data")

	// The first start was interrupted before it started a node.
	requireNoError(t, os.WriteFile(filepath.Join(cluster.directory, bootstrapMarkerName), nil, 0o600))
	requireNoError(t, startAndStop())
}

func TestNodesDieWithTheSupervisor(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	cluster := startTestCluster(t)
	cluster.Stop()
	supervisor := exec.CommandContext(t.Context(), cluster.executable, "supervise", cluster.directory)
	requireNoError(t, supervisor.Start())
	waitUntil(t, "the manifest exists", func() bool {
		_, err := ReadManifest(cluster.directory)
		return err == nil
	})
	requireNoError(t, SendFault(t.Context(), cluster.directory, Fault{Action: "pause", Nodes: []string{"fra-0"}}))
	requireNoError(t, supervisor.Process.Kill())
	_ = supervisor.Wait()
	waitUntil(t, "the ports are free", func() bool { return checkPortsAreFree(cluster.GetLayout()) == nil })
}
