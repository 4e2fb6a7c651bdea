package sim

import (
	"strings"
	"testing"
	"time"
)

func TestNodesAreNotReadyDuringAnUnfinishedBootstrap(t *testing.T) {
	t.Parallel()
	scenario := &scenario{New(Config{ShardCounts: []int{3, 5, 3}}), t}
	stoppedNode, nodes := scenario.ListSiteNodes(1)[4], scenario.ListSiteNodes(0)
	scenario.Kill(stoppedNode)
	scenario.countUnreadyChecks(15*time.Second, nodes...)
	scenario.require(scenario.countUnreadyChecks(time.Second, nodes...) == len(nodes), "a node is ready, although no shard serves")
	scenario.Start(stoppedNode)
	scenario.WaitUntilReady()
}

func TestStatusNamesShardsThatWaitForTheirRegistrars(t *testing.T) {
	t.Parallel()
	scenario := &scenario{New(Config{ShardCounts: []int{3, 5, 3}}), t}
	scenario.Kill(scenario.ListSiteNodes(1)[4])
	scenario.RunFor(15 * time.Second)
	var problems []string
	for _, finding := range scenario.getClusterStatus().Findings {
		problems = append(problems, finding.Problem)
	}
	text := strings.Join(problems, "; ")
	scenario.require(strings.Contains(text, "to register them") && !strings.Contains(text, "elected no leader"), "problems=%q", problems)
}
