package bench

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

func TestReadingsCountAllowedCoresAndRestartedProcesses(t *testing.T) {
	previous := &machineReading{
		time:                time.Unix(10, 0),
		cores:               map[int64]procfs.CPUStat{0: {User: 5}, 1: {User: 1, Idle: 1}},
		processes:           map[taskKey]processTime{{7, 1}: {900, 900, true}, {8, 1}: {100, 100, false}},
		runQueueNanoseconds: map[taskKey]uint64{{7, 1}: 9e9, {8, 1}: 1e9},
	}
	current := &machineReading{
		time:                time.Unix(12, 0),
		cores:               map[int64]procfs.CPUStat{0: {User: 7}, 1: {User: 1.5, System: 0.25, SoftIRQ: 0.5, Iowait: 0.125, Steal: 0.25, Idle: 1.375}},
		processes:           map[taskKey]processTime{{7, 2}: {50, 25, true}, {8, 1}: {120, 105, false}},
		runQueueNanoseconds: map[taskKey]uint64{{7, 2}: 2e9, {8, 1}: 2e9},
	}
	current.allowedCores.Set(1)
	expected := MachineTime{Busy: 1.25, DiskWait: 0.125, Withheld: 0.25, Idle: 0.375, NodeUser: 0.5, NodeSystem: 0.25, Generator: 0.25, RunQueue: 3, Seconds: 2}
	if actual := current.subtract(previous); actual != expected {
		t.Errorf("interval=%+v, expected %+v", actual, expected)
	}
}

func getProcessCPUSeconds(t *testing.T) float64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func TestSamplerMeasuresARunningProcess(t *testing.T) {
	const spentSeconds = 0.2
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	callCount := 0
	machine, err := sampleMachine(ctx, "host", time.Now(), func() ([]watchedProcess, error) {
		if callCount++; callCount == 1 {
			cancel()
		} else {
			for end := getProcessCPUSeconds(t) + spentSeconds; getProcessCPUSeconds(t) < end; {
				continue
			}
		}
		return []watchedProcess{{os.Getpid(), "a-0"}, {1 << 30, ""}}, nil // No process has the second id.
	})
	if err != nil || !slices.Equal(machine.Nodes, []string{"a-0"}) {
		t.Fatalf("machine=%+v err=%v, expected nodes=[a-0]", machine, err)
	}
	var spent MachineTime
	for _, second := range machine.Seconds {
		spent.add(&second)
	}
	if node := spent.NodeUser + spent.NodeSystem; node < spentSeconds*0.8 || node > spentSeconds*2 || spent.Busy < spentSeconds/2 || spent.Generator != 0 {
		t.Errorf("spent=%+v, expected about %v s in the node", spent, spentSeconds)
	}
}

func TestPIDFilesNameNodesAndGenerators(t *testing.T) {
	cluster := Cluster{Target: loadgen.Target{Cluster: &topology.Cluster{Sites: []topology.Site{{Name: "a", Nodes: []topology.Node{{Name: "a-0"}}}}}}}
	directory := t.TempDir()
	writeFile := func(name, content string) {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for name, content := range map[string]string{"a-0.pid": "12\n", "part.pid": "34", "restarting.pid": "", "a-0.log": "text"} {
		writeFile(name, content)
	}
	if actual, err := cluster.readPIDFiles(directory); err != nil || !slices.Equal(actual, []watchedProcess{{12, "a-0"}, {34, ""}}) {
		t.Errorf("processes=%v err=%v, expected node 12 and generator 34", actual, err)
	}
	writeFile("invalid.pid", "0")
	if _, err := cluster.readPIDFiles(directory); err == nil || !strings.Contains(err.Error(), "invalid.pid") {
		t.Errorf("err=%v, expected it to name invalid.pid", err)
	}
}
