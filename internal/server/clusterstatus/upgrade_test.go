package clusterstatus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

type fakeUpgrader struct {
	cluster       *topology.Cluster
	reports       Reports
	raisedVersion protocol.Version
	failsToSave   bool
}

func (fake *fakeUpgrader) GetCluster() *topology.Cluster { return fake.cluster }
func (fake *fakeUpgrader) SurveyNodes() Reports          { return fake.reports }

func (fake *fakeUpgrader) RaiseClusterVersion(version protocol.Version) {
	if fake.raisedVersion = version; !fake.failsToSave {
		for _, report := range fake.reports {
			report.ClusterVersion = version
		}
	}
}

func TestVersionIsRaisedOnlyIfEveryNodeSupportsIt(t *testing.T) {
	for name, test := range map[string]struct {
		prepare         func(*fakeUpgrader)
		expectedResult  string
		expectedVersion protocol.Version
	}{
		"upgraded":  {func(*fakeUpgrader) {}, "5 <nil>", 5},
		"old build": {func(fake *fakeUpgrader) { fake.reports[1].MaxClusterVersion = 4 }, "nodes=fra-1 do not support cluster_version=5", 0},
		"unreachable drained node": {func(fake *fakeUpgrader) {
			delete(fake.reports, 2)
			fake.cluster.GetNode(2).Drained, fake.cluster.GetNode(2).PeerAddress = true, "127.0.0.1:7401"
		}, "nodes=fra-2 are unreachable", 0},
		"removed node": {func(fake *fakeUpgrader) {
			delete(fake.reports, 2)
			*fake.cluster.GetNode(2) = topology.Node{Drained: true}
		}, "5 <nil>", 5},
		"unsaved": {func(fake *fakeUpgrader) { fake.failsToSave = true }, "have not saved cluster_version=5", 5},
	} {
		fake := &fakeUpgrader{cluster: apitest.NewCluster(3, "fra"), reports: Reports{}}
		for _, id := range fake.cluster.ListNodes() {
			fake.reports[id] = &protocol.NodeReport{ClusterVersion: 4, MinClusterVersion: 4, MaxClusterVersion: 5}
		}
		test.prepare(fake)
		if result := fmt.Sprint(FinalizeUpgrade(fake)); !strings.Contains(result, test.expectedResult) || fake.raisedVersion != test.expectedVersion {
			t.Errorf("%s: result=%q raised_version=%d, expected %q and %d", name, result, fake.raisedVersion, test.expectedResult, test.expectedVersion)
		}
	}
}
