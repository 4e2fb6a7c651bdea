package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// Rule 19, modelled in spec/retirement.pml. Only a leader retires a witness, by a commit, so a poll never decides by a timeout
// to skip one. A readmission is a commit too, so a node that has it on record halts the disks from before it.

const (
	// minUnansweredPings are sent in the second half of the timeout, or in as many ticks if that is longer.
	minUnansweredPings = 8
	pingsPerTimeout    = 2 * minUnansweredPings
)

// monitoredNode is the silence of one node.
type monitoredNode struct {
	// selectedAt is when the node was first selected in this term, and silentSince the later of that and its last pong.
	selectedAt, silentSince time.Duration
	unansweredPingCount     int
}

// WitnessMonitor is a leader's failure detector for the nodes that a poll waits for. Times are Replica.GetClock values.
type WitnessMonitor struct {
	states   map[topology.NodeID]*monitoredNode
	nextPing time.Duration
	// references is the subset of nodes that listReferenceWitnesses returns.
	nodes, references []topology.NodeID
}

// Update returns the nodes that the next membership should retire, and those to ping now. pongTimes holds the last response of each node.
// A voter's silence counts, but it is retired only once it has been replaced.
func (monitor *WitnessMonitor) Update(s *State, pongTimes map[topology.NodeID]time.Duration, timeout time.Duration) (retired, pinged []topology.NodeID) {
	now, current := s.Replica.GetClock(), s.Replica.GetAppliedMembership()
	isPingDue := now >= monitor.nextPing
	if isPingDue {
		monitor.nextPing = now + timeout/pingsPerTimeout
		monitor.selectNodes(s.listAwaitedNodes(), now)
		monitor.references = s.listReferenceWitnesses()
	}
	var lastReferencePong time.Duration
	for _, id := range monitor.references {
		lastReferencePong = max(lastReferencePong, pongTimes[id])
	}
	isReferenceNeeded := false
	for _, id := range monitor.nodes {
		node := monitor.states[id]
		if pongTimes[id] > node.silentSince {
			node.silentSince, node.unansweredPingCount = pongTimes[id], 0
		}
		wasRetired, isSuspected := slices.Contains(current.RetiredWitnesses, id), now-node.silentSince >= timeout/2
		if isPingDue && (wasRetired || isSuspected) {
			pinged = append(pinged, id)
			node.unansweredPingCount++
		}
		hasFailed := now-node.silentSince >= timeout && node.unansweredPingCount >= minUnansweredPings && !slices.Contains(group.ListNodes(current.Voters), id)
		if len(monitor.references) > 0 && id.GetSiteIndex() != s.Shard.GetSiteIndex() {
			// The last pongs before a cut are about half of the timeout apart.
			hasFailed = hasFailed && lastReferencePong-node.silentSince >= timeout*3/4
			isReferenceNeeded = isReferenceNeeded || isSuspected && !wasRetired
		}
		if wasRetired && (node.silentSince == node.selectedAt || failpoint.IsEnabled("witness_not_readmitted")) || hasFailed && !failpoint.IsEnabled("witness_not_retired") {
			retired = append(retired, id)
		}
	}
	if isPingDue && isReferenceNeeded {
		pinged = slices.Compact(slices.Sorted(slices.Values(append(pinged, monitor.references...))))
	}
	return retired, pinged
}

// listReferenceWitnesses returns the witnesses of other sites, one of which must respond for a node there to be retired. So one is
// always awaited, and a snapshot from a cut skips none. It is empty if they are all in one added site, which no read quorum includes.
func (s *State) listReferenceWitnesses() []topology.NodeID {
	remote, late := s.Witnesses.Remote, s.Witnesses.Late
	hasTwoAddedSites := len(late) > 0 && late[0].GetSiteIndex() != late[len(late)-1].GetSiteIndex()
	if len(remote) == 0 && !hasTwoAddedSites || failpoint.IsEnabled("isolated_leader_retires_witnesses") {
		return nil
	}
	return slices.Concat(remote, late)
}

func (monitor *WitnessMonitor) selectNodes(nodes []topology.NodeID, now time.Duration) {
	if slices.Equal(nodes, monitor.nodes) {
		return
	}
	previous := monitor.states
	monitor.nodes, monitor.states = nodes, map[topology.NodeID]*monitoredNode{}
	for _, id := range nodes {
		monitor.states[id] = cmp.Or(previous[id], &monitoredNode{selectedAt: now, silentSince: now})
	}
}

// isRetired is false if any log has a later readmission, which may have committed.
func (s *State) isRetired(id topology.NodeID) bool {
	return !slices.ContainsFunc(s.listPolledMemberships(), func(polled group.Membership) bool { return !slices.Contains(polled.RetiredWitnesses, id) })
}

// excludeRetired keeps the retired witnesses that have responded. One that has no record may have lost it after a readmission.
// If only the witnesses of added sites are left, the local ones confirm, as in a cluster of one site.
func (s *State) excludeRetired(witnesses WitnessSet) WitnessSet {
	isExcluded := func(id topology.NodeID) bool {
		return s.isRetired(id) && (!s.HasWitnessResponded(id) || !s.WitnessHasRecord[id] && failpoint.IsEnabled("responding_retired_witness_skipped"))
	}
	witnesses.Remote = slices.DeleteFunc(slices.Clone(witnesses.Remote), isExcluded)
	return witnesses.excludeLocal(isExcluded)
}
