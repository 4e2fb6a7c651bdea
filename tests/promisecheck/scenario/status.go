package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// statusTimeout limits waits for which the manual gives no bound, such as that for a drain.
const statusTimeout = time.Minute

// waitForNodes polls each node until checkNode returns nil.
func (run *run) waitForNodes(names []string, checkNode func(nodeURL string) error) {
	deadline := time.Now().Add(statusTimeout)
	for _, endpoint := range run.listEndpoints(names...) {
		for err := checkNode(endpoint.URL); err != nil; err = checkNode(endpoint.URL) {
			if time.Now().After(deadline) {
				run.requireSuccess(fmt.Errorf("node=%s after timeout=%v: %w", endpoint.Name, statusTimeout, err))
			}
			run.sleepFor(100 * time.Millisecond)
		}
	}
}

func (run *run) waitUntilReady() {
	run.waitForNodes(run.listNodes(running), func(nodeURL string) error { return run.statusDriver.CheckReadiness(run.ctx, nodeURL) })
}

// expectRecovery resumes or starts every node, and expects progress and readiness.
func (run *run) expectRecovery() {
	run.resumeNodes(run.listNodes(paused)...)
	run.startStoppedNodes()
	run.expectProgress()
	run.waitUntilReady()
}

func (run *run) waitForReplicas(names []string, expectation string, isExpected func([]traffic.Replica) bool) {
	run.waitForNodes(names, func(nodeURL string) error {
		status, err := run.statusDriver.GetNodeStatus(run.ctx, nodeURL)
		if err == nil && !isExpected(status.Replicas) {
			return fmt.Errorf("expected %s, got replicas=%+v", expectation, status.Replicas)
		}
		return err
	})
}

func (run *run) waitUntilListening(names ...string) {
	run.waitForReplicas(names, "a response", func([]traffic.Replica) bool { return true })
}

func (run *run) waitUntilDrained(names ...string) {
	run.waitForReplicas(names, "no replica", func(replicas []traffic.Replica) bool { return len(replicas) == 0 })
}

// waitUntilVoter waits until a node is a voter of all three shards of its site.
func (run *run) waitUntilVoter(name string) {
	run.waitForReplicas([]string{name}, "three voting replicas", func(replicas []traffic.Replica) bool {
		return countVotes(replicas, name) == 3
	})
}

// waitUntilReplaced waits until no running node counts a node among the voters of a shard.
func (run *run) waitUntilReplaced(name string) {
	run.waitForReplicas(run.listNodes(running), "no voter "+name, func(replicas []traffic.Replica) bool {
		return countVotes(replicas, name) == 0
	})
	// While the membership is joint, the shard still needs its outgoing voters, and the new one reports that.
	run.waitForReplicas(run.listNodes(running), "no problem", func(replicas []traffic.Replica) bool {
		return !slices.ContainsFunc(replicas, func(replica traffic.Replica) bool { return replica.Problem != "" })
	})
}

// countVotes counts the replicas whose voters include the node.
func countVotes(replicas []traffic.Replica, nodeName string) int {
	voteCount := 0
	for _, replica := range replicas {
		if slices.Contains(replica.Voters, nodeName) {
			voteCount++
		}
	}
	return voteCount
}

// waitUntilStalled waits until every replica of the nodes reports a problem, with that value of can_vouch.
func (run *run) waitUntilStalled(canVouch bool, names ...string) {
	run.waitForReplicas(names, fmt.Sprintf("a problem and can_vouch=%t", canVouch), func(replicas []traffic.Replica) bool {
		return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(replica traffic.Replica) bool {
			return replica.Problem == "" || replica.CanVouch != canVouch
		})
	})
}
