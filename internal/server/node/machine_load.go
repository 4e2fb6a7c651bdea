package node

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	loadSampleInterval = 500 * time.Millisecond
	// maxIdleUtilization includes the kernel's network and disk work, which exceeds a small node's own.
	// journal/flush-pacing.md has the measurements.
	maxIdleUtilization = 0.4
	// With minIdleCores idle on average, a thread rarely waits for a core, whatever the utilization.
	minIdleCores = 4
	// ticksPerSecond is USER_HZ, the unit of /proc/stat.
	ticksPerSecond = 100
)

// listAllowedCores returns the cores that taskset or a cpuset leaves to the process, or none without /proc.
var listAllowedCores = sync.OnceValue(func() []uint64 {
	process, _ := procfs.Self() // A failure shows in NewStatus.
	status, _ := process.NewStatus()
	return status.CpusAllowedList
})

func readCPUSeconds() (busySeconds, idleSeconds float64, err error) {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	return sumCPUSeconds(file, listAllowedCores())
}

// sumCPUSeconds parses only the first lines of /proc/stat, which have the times of all cores and then of each.
func sumCPUSeconds(stat io.Reader, cores []uint64) (busySeconds, idleSeconds float64, err error) {
	lines := bufio.NewScanner(stat)
	for lines.Scan() && strings.HasPrefix(lines.Text(), "cpu") {
		name, times, _ := strings.Cut(lines.Text(), " ")
		if core, err := strconv.ParseUint(name[len("cpu"):], 10, 64); err != nil || !slices.Contains(cores, core) {
			continue
		}
		var user, nice, system, idle, ioWait, irq, softIRQ, steal float64
		if _, err := fmt.Sscan(times, &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal); err != nil {
			return 0, 0, err
		}
		busySeconds, idleSeconds = busySeconds+user+system+irq+softIRQ+steal, idleSeconds+idle+ioWait+nice
	}
	return busySeconds / ticksPerSecond, idleSeconds / ticksPerSecond, lines.Err()
}

// reportMachineLoad tells the replicas and the transport whether the process's cores have time to spare, until the node stops.
func (node *Node) reportMachineLoad() {
	ticker := time.NewTicker(loadSampleInterval)
	defer ticker.Stop()
	var previousBusy, previousIdle float64
	for {
		busy, idle, err := node.readCPUSeconds()
		if err != nil {
			return
		}
		busySeconds, idleSeconds := busy-previousBusy, idle-previousIdle
		isIdle := busySeconds <= maxIdleUtilization*(busySeconds+idleSeconds) || idleSeconds >= minIdleCores*loadSampleInterval.Seconds()
		previousBusy, previousIdle = busy, idle
		node.transport.SetMachineIdle(isIdle)
		node.runOnLoop(func() { node.engine.GetReplicaManager().SetMachineIdle(isIdle) })
		select {
		case <-ticker.C:
		case <-node.stopped:
			return
		}
	}
}
