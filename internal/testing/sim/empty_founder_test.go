package sim

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Only one disk is lost, but the voter that has never received an entry looks like a second wiped one.
func TestKnownBugEmptyFounderPreventsAVouch(t *testing.T) {
	t.Parallel()
	scenario := &scenario{New(Config{Seed: 1, ShardCounts: []int{3}}), t}
	var withLog, withoutLog []topology.NodeID
	scenario.runUntil(progressDelay, func() bool {
		withLog, withoutLog = nil, nil
		for _, id := range scenario.ListSiteNodes(0) {
			if scenario.nodes[id].hasLog(0) {
				withLog = append(withLog, id)
			} else {
				withoutLog = append(withoutLog, id)
			}
		}
		return len(withLog) >= 2
	})
	scenario.require(len(withLog) == 2, "nodes=%v have a log, expected two", withLog)
	scenario.Crash(withoutLog[0])
	scenario.RunFor(progressDelay)
	scenario.Crash(withLog[1])
	scenario.WipeDisk(withLog[1])
	scenario.RunFor(progressDelay)
	scenario.startNodes([]topology.NodeID{withLog[1], withoutLog[0]})
	scenario.RunFor(progressDelay)

	err := scenario.Vouch(withoutLog[0], 0)
	scenario.require(!scenario.hasLeadership(0) && err != nil && strings.Contains(err.Error(), "have empty disks"),
		"vouch error=%v, expected a refusal because of empty disks%s", err, scenario.describeReplicas(0))
}
