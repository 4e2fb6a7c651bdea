package node

import (
	"bufio"
	"fmt"
	"os"
	"time"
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

// readCPUSeconds parses only the first line of /proc/stat, which has the totals of all cores.
func readCPUSeconds() (busySeconds, idleSeconds float64, err error) {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	var user, nice, system, idle, ioWait, irq, softIRQ, steal float64
	_, err = fmt.Fscanf(bufio.NewReader(file), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal)
	return (user + system + irq + softIRQ + steal) / ticksPerSecond, (idle + ioWait + nice) / ticksPerSecond, err
}

// reportMachineLoad tells the replicas and the transport whether the machine has CPU to spare, until the node stops.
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
		isIdle := busySeconds < maxIdleUtilization*(busySeconds+idleSeconds) || idleSeconds >= minIdleCores*loadSampleInterval.Seconds()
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
