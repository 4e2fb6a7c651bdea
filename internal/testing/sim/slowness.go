package sim

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// stallCycle stops an event loop for the first stopDuration of each period from startAt. The zero value never does.
type stallCycle struct {
	startAt, stopDuration, period time.Duration
}

func (cycle stallCycle) getRemainingStall(now time.Duration) time.Duration {
	if cycle.stopDuration == 0 {
		return 0
	}
	return max(0, cycle.stopDuration-(now-cycle.startAt)%cycle.period)
}

// SetCPUStalls makes a node's event loop alternately stop for stopDuration and run for runDuration. A stopDuration of 0 ends that.
func (simulator *Simulator) SetCPUStalls(id topology.NodeID, stopDuration, runDuration time.Duration) {
	if stopDuration > 0 {
		simulator.recordFault("slow CPU", id, stopDuration, runDuration)
	}
	simulator.nodes[id].stalls = stallCycle{simulator.now, stopDuration, stopDuration + runDuration}
}

// SetDiskLatency sets the mean duration of a node's writes.
func (simulator *Simulator) SetDiskLatency(id topology.NodeID, latency time.Duration) {
	if latency > simulator.config.DiskLatency {
		simulator.recordFault("slow disk", id, latency)
	}
	simulator.nodes[id].diskLatency = latency
}

// SetNetworkDelay adds delay to every packet that a node sends or receives. Packets stay in order.
func (simulator *Simulator) SetNetworkDelay(id topology.NodeID, delay time.Duration) {
	if delay > 0 {
		simulator.recordFault("slow network", id, delay)
	}
	simulator.nodes[id].networkDelay = delay
}

// RestoreSpeed ends the slowness of a node's CPU, disk and network.
func (simulator *Simulator) RestoreSpeed(id topology.NodeID) {
	node := simulator.nodes[id]
	node.stalls, node.diskLatency, node.networkDelay = stallCycle{}, simulator.config.DiskLatency, 0
}

// drawSlowNode returns a node whose speed will be restored.
func (injector *faultInjector) drawSlowNode() topology.NodeID {
	id := injector.drawNode()
	injector.scheduleUndo(func() {
		injector.simulator.traceEvent("restore speed %s", formatID(id))
		injector.simulator.RestoreSpeed(id)
	})
	return id
}

func (injector *faultInjector) slowCPU() {
	random := injector.random
	injector.simulator.SetCPUStalls(injector.drawSlowNode(),
		drawLogUniform(random, 20*time.Millisecond, 450*time.Millisecond), drawLogUniform(random, 10*time.Millisecond, 200*time.Millisecond))
}

func (injector *faultInjector) slowDisk() {
	injector.simulator.SetDiskLatency(injector.drawSlowNode(), drawLogUniform(injector.random, 10*time.Millisecond, 300*time.Millisecond))
}

func (injector *faultInjector) slowNetwork() {
	injector.simulator.SetNetworkDelay(injector.drawSlowNode(), drawLogUniform(injector.random, 5*time.Millisecond, 200*time.Millisecond))
}
