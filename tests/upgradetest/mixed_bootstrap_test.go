//go:build upgrade

package upgradetest

import (
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
)

// The spare leads no shard, so the cluster version is selected by a node of this build.
func TestFirstBootstrapIsolatesNoSpareOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	releasedBinary, binary := buildRelease(t, previousRelease), sourceOverlay{t: t}.buildBinary()
	deployment, err := cluster.CreateDeployment(t.Context(), releasedBinary, t.TempDir(), []cluster.Site{{Name: "fra", ShardCount: nodesPerSite, SpareCount: 1}})
	requireNoError(t, err)
	defer func() { requireNoError(t, deployment.Close()) }()
	nodes := deployment.ListNodes()
	requireNoError(t, deployment.StartNode(nodes[nodesPerSite]))
	requireNoError(t, deployment.SetBinary(binary))
	for _, node := range nodes[:nodesPerSite] {
		requireNoError(t, deployment.StartNode(node))
	}
	requireNoError(t, deployment.RunAdminCommand(nodes[0], "cluster", "bootstrap", "--timeout", "1m"))
	waitUntil(t, func() error { return deployment.RunAdminCommand(nodes[0], "cluster", "status") })
}
