package node

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/engine"
)

const (
	// loopQueryTimeout keeps health checks working while the loop is blocked, as by a hung disk or a reopen.
	loopQueryTimeout = time.Second
	// maxQueuedQueries bounds what a blocked loop accumulates.
	maxQueuedQueries = 1024
)

// queryLoop returns the result of query on the loop, or false after loopQueryTimeout or the end of the loop. In that
// case query may still run later.
func queryLoop[Result any](node *Node, query func() Result) (result Result, hasResult bool) {
	slots, results, timeout := node.querySlots, make(chan Result, 1), time.After(loopQueryTimeout)
	for {
		select {
		case slots <- struct{}{}:
			slots = nil
			node.inbox.addCallback(func() {
				results <- query()
				<-node.querySlots
			})
		case result = <-results:
			return result, true
		case <-timeout:
			return result, false
		case <-node.stopped:
			return result, false
		}
	}
}

// IsReady reports whether the node should be sent requests.
func (node *Node) IsReady() bool {
	isReady, _ := queryLoop(node, func() bool { return node.engine.IsReady() })
	return isReady && !node.isStopping.Load()
}

// keepReadinessCurrent probes until the node stops, so that the result of a check does not depend on how often checks come.
func (node *Node) keepReadinessCurrent() {
	for node.runOnLoop(func() { node.engine.IsReady() }) {
		time.Sleep(engine.ReadinessInterval)
	}
}

// GetStatus returns the node's view of the cluster, which must not be modified. If the loop does not respond, that is
// the previous view, with IsStale set and every replica marked as stalled.
func (node *Node) GetStatus() protocol.NodeStatus {
	status, hasResult := queryLoop(node, node.refreshStatus)
	if !hasResult {
		status = *node.lastStatus.Load()
		status.IsStale, status.Replicas = true, slices.Clone(status.Replicas)
		for index := range status.Replicas {
			status.Replicas[index].IsStalled, status.Replicas[index].Problem = true, "stalled: the event loop does not respond"
		}
	}
	counters := node.transport.GetCounters()
	status.Links, status.Disk = node.transport.GetLinks(), node.diskSpace.Load()
	status.Counters.PeerMessagesSent, status.Counters.PeerBytesSent = counters.MessagesSent, counters.BytesSent
	return status
}

// refreshStatus must run on the loop.
func (node *Node) refreshStatus() protocol.NodeStatus {
	status := node.engine.GetStatus()
	node.lastStatus.Store(&status)
	return status
}
