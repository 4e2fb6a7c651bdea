package recovery

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// Rule 19, modelled in spec/retirement.pml. Only a leader retires a witness, by a commit, so a poll never decides by a timeout
// to skip one. A readmission is a commit too, so a node that has it on record halts the disks from before it.

// pingsPerTimeout makes a retirement take eight consecutive pings without a response. They begin after half of the timeout.
const pingsPerTimeout = 16

// WitnessMonitor is a leader's failure detector for the nodes that a poll waits for. Times are Replica.GetClock values.
type WitnessMonitor struct {
	// monitoredSince holds the time at which each node was first selected in this term.
	monitoredSince map[topology.NodeID]time.Duration
	nextPing       time.Duration
	nodes          []topology.NodeID
}

// Update returns the nodes that the next membership should retire, and those to ping now. pongTimes holds the last response of each node.
// A voter's silence counts, but it is retired only once it has been replaced.
func (monitor *WitnessMonitor) Update(s *State, pongTimes map[topology.NodeID]time.Duration, timeout time.Duration) (retired, pinged []topology.NodeID) {
	now, current := s.Replica.GetClock(), s.Replica.GetAppliedMembership()
	isPingDue := now >= monitor.nextPing
	if isPingDue {
		monitor.nextPing = now + timeout/pingsPerTimeout
		monitor.selectNodes(s.listAwaitedNodes(), now)
	}
	for _, id := range monitor.nodes {
		pongTime, since := pongTimes[id], monitor.monitoredSince[id]
		wasRetired, silence := slices.Contains(current.RetiredWitnesses, id), now-max(pongTime, since)
		if isPingDue && (wasRetired || silence >= timeout/2) {
			pinged = append(pinged, id)
		}
		if wasRetired && (pongTime <= since || failpoint.IsEnabled("witness_not_readmitted")) ||
			silence >= timeout && !slices.Contains(group.ListNodes(current.Voters), id) && !failpoint.IsEnabled("witness_not_retired") {
			retired = append(retired, id)
		}
	}
	return retired, pinged
}

func (monitor *WitnessMonitor) selectNodes(nodes []topology.NodeID, now time.Duration) {
	if slices.Equal(nodes, monitor.nodes) {
		return
	}
	previous := monitor.monitoredSince
	monitor.nodes, monitor.monitoredSince = nodes, map[topology.NodeID]time.Duration{}
	for _, id := range nodes {
		since, found := previous[id]
		if !found {
			since = now
		}
		monitor.monitoredSince[id] = since
	}
}

// isRetired is false if any log has a later readmission, which may have committed.
func (s *State) isRetired(id topology.NodeID) bool {
	return !slices.ContainsFunc(s.listPolledMemberships(), func(polled group.Membership) bool { return !slices.Contains(polled.RetiredWitnesses, id) })
}

// excludeRetired keeps the retired witnesses that have responded. One that has no record may have lost it after a readmission.
// If no remote witness is left, the local ones confirm, as in a cluster of one site.
func (s *State) excludeRetired(witnesses WitnessSet) WitnessSet {
	isExcluded := func(id topology.NodeID) bool {
		return s.isRetired(id) && (!s.HasWitnessResponded(id) || !s.WitnessHasRecord[id] && failpoint.IsEnabled("responding_retired_witness_skipped"))
	}
	witnesses.Remote = slices.DeleteFunc(slices.Clone(witnesses.Remote), isExcluded)
	return witnesses.excludeLocal(isExcluded)
}
