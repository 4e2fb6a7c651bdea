package clusterstatus

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestRecoveryAdviceIncludesNewMachinesUnlessThreeHostsRun(t *testing.T) {
	for nodeCount, expectsReplacement := range map[int]bool{3: true, 4: true, 5: false} {
		cluster := apitest.NewCluster(nodeCount, "fra")
		reports := makeHealthyReports(cluster)
		delete(reports, 1)
		delete(reports, 2)
		action := summarizeReports(cluster, reports).Findings[0].Action
		if strings.Contains(action, "escrowd node replace") != expectsReplacement || !strings.HasSuffix(action, "`escrowd cluster recover --site fra`.") {
			t.Errorf("nodeCount=%d: got action=%q with expectsReplacement=%t", nodeCount, action, expectsReplacement)
		}
	}
}

func TestPendingRecoveryNamesMissingVotersAndNeverAdvisesBootstrap(t *testing.T) {
	cluster, err := apitest.NewCluster(3, "fra").AppendRecovery([]topology.ShardID{0}, func(topology.NodeID) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	reports := Reports{0: {Replicas: []protocol.ReplicaStatus{{Shard: 0, Role: "recovering"}}}}
	findings := summarizeReports(cluster, reports).Findings
	if !strings.Contains(findings[0].Action, "start nodes=fra-1,fra-2") || regexp.MustCompile("bootstrap|empty disk").MatchString(fmt.Sprint(findings)) {
		t.Errorf("got findings=%+v, expected the missing nodes, and neither a bootstrap nor an empty disk", findings)
	}
}

func TestSurvivorOfTwoDeadNodesHasNoRemedyOfItsOwn(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra")
	survivor := makeHealthyReports(cluster)[0]
	survivor.IsReady = false
	for _, finding := range summarizeReports(cluster, Reports{0: survivor}).Findings {
		if !strings.HasPrefix(finding.Action, "Start ") {
			t.Errorf("got finding=%+v, expected only the advice to start the dead nodes", finding)
		}
	}
}
