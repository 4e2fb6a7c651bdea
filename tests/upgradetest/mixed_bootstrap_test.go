//go:build upgrade

package upgradetest

import (
	"encoding/json"
	"testing"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
)

func TestFirstBootstrapWithMixedReleasesSelectsTheCommonVersion(t *testing.T) {
	t.Parallel()
	releasedBinary, binary := buildRelease(t, previousRelease), sourceOverlay{t: t}.buildBinary()
	deployment, err := cluster.CreateDeployment(t.Context(), releasedBinary, t.TempDir(),
		[]cluster.Site{{Name: "fra", ShardCount: nodesPerSite}, {Name: "iad", ShardCount: nodesPerSite}})
	requireNoError(t, err)
	defer func() { requireNoError(t, deployment.Close()) }()
	nodes := deployment.ListNodes()
	for _, node := range nodes {
		requireNoError(t, deployment.StartNode(node))
		requireNoError(t, deployment.SetBinary(binary)) // Only the first node runs the previous release.
	}
	requireNoError(t, deployment.RunAdminCommand(nodes[len(nodes)-1], "cluster", "bootstrap", "--timeout", "1m"))
	var output string
	waitUntil(t, func() (err error) {
		output, err = deployment.RunConfigCommand(t.Context(), "cluster", "status", "--json")
		return err
	})
	var status api.ClusterStatus
	requireNoError(t, json.Unmarshal([]byte(output), &status))
	if expected := int(protocol.SupportedVersions.Min); status.ClusterVersion != expected {
		t.Errorf("cluster_version=%d, expected %d", status.ClusterVersion, expected)
	}
}
