package clusterstatus

import (
	"fmt"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxUpgradeSurveyCount allows one survey before the version is raised, one that had already begun, and one after it.
const maxUpgradeSurveyCount = 3

// Upgrader is the node that finalizes an upgrade.
type Upgrader interface {
	GetCluster() *topology.Cluster
	SurveyNodes() Reports
	// RaiseClusterVersion saves version, which the node's packets then spread.
	RaiseClusterVersion(version protocol.Version)
}

// FinalizeUpgrade raises the cluster version to the highest that any node supports, provided that all do, and returns it
// once every node has saved it. Drained nodes count, since they forward requests and can be undrained.
func FinalizeUpgrade(node Upgrader) (protocol.Version, error) {
	for surveyCount := 1; ; surveyCount++ {
		reports, cluster := node.SurveyNodes(), node.GetCluster()
		if err := checkNodesAreListed(cluster, reports); err != nil {
			return 0, err
		}
		var target protocol.Version
		for _, report := range reports {
			target = max(target, report.MaxClusterVersion)
		}
		var unreachable, outdated, unsaved []string
		for _, id := range cluster.ListNodes() {
			switch name, report := cluster.FormatNode(id), reports[id]; {
			case cluster.GetNode(id).IsRemoved():
			case report == nil:
				unreachable = append(unreachable, name)
			case report.MaxClusterVersion < target:
				outdated = append(outdated, name)
			case report.ClusterVersion < target:
				unsaved = append(unsaved, name)
			}
		}
		switch {
		case len(unreachable) > 0:
			return 0, fmt.Errorf("nodes=%s are unreachable; start or remove them, and repeat the call", strings.Join(unreachable, ","))
		case len(outdated) > 0:
			return 0, fmt.Errorf("nodes=%s do not support cluster_version=%d; upgrade them, and repeat the call", strings.Join(outdated, ","), target)
		case len(unsaved) == 0:
			return target, nil
		case surveyCount == maxUpgradeSurveyCount:
			return 0, fmt.Errorf("nodes=%s have not saved cluster_version=%d; repeat the call", strings.Join(unsaved, ","), target)
		}
		node.RaiseClusterVersion(target)
	}
}
