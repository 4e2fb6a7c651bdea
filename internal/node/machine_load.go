package node

import (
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
)

// reportMachineLoad tells the replicas whether the machine has CPU to spare, until the node stops.
func (node *Node) reportMachineLoad() {
	proc, err := procfs.NewDefaultFS()
	ticker := time.NewTicker(loadSampleInterval)
	defer ticker.Stop()
	var previousBusy, previousIdle float64
	for err == nil {
		var sample procfs.Stat
		sample, err = proc.Stat()
		times := sample.CPUTotal
		busy, idle := times.User+times.System+times.IRQ+times.SoftIRQ+times.Steal, times.Idle+times.Iowait+times.Nice
		busySeconds, idleSeconds := busy-previousBusy, idle-previousIdle
		isIdle := busySeconds < maxIdleUtilization*(busySeconds+idleSeconds) || idleSeconds >= minIdleCores*loadSampleInterval.Seconds()
		previousBusy, previousIdle = busy, idle
		node.runOnLoop(func() { node.engine.GetHost().SetMachineIdle(isIdle) })
		select {
		case <-ticker.C:
		case <-node.stopped:
			return
		}
	}
}
