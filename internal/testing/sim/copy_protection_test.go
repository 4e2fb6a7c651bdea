package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/clusterstatus"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// getClusterStatus is `escrowd cluster status` at node 0.
func (scenario *scenario) getClusterStatus() api.ClusterStatus {
	surveyor, view := scenario.nodes[0].process.engine, api.Cluster{}
	nodes := slices.DeleteFunc(scenario.cluster.ListNodes(), func(id topology.NodeID) bool { return scenario.cluster.GetNode(id).IsRemoved() })
	for _, id := range nodes {
		view.Nodes = append(view.Nodes, api.Node{Name: scenario.cluster.FormatNode(id), Drained: scenario.cluster.GetNode(id).Drained})
	}
	surveyor.BeginSurvey()
	surveyor.RequestReports(nodes)
	scenario.runUntil(time.Second, func() bool { return len(surveyor.GetReports()) == len(nodes) })
	return clusterstatus.Summarize(scenario.cluster, &view, surveyor.GetReports())
}

func (scenario *scenario) waitForHealthyStatus() {
	scenario.t.Helper()
	for timeoutAt := scenario.now + 15*time.Second; ; scenario.RunFor(100 * time.Millisecond) {
		findings := scenario.getClusterStatus().Findings
		if scenario.require(scenario.now < timeoutAt, "findings=%+v", findings); len(findings) == 0 {
			return
		}
	}
}

func (scenario *scenario) replaceDisk(id topology.NodeID) {
	scenario.WipeDisk(id)
	scenario.Start(id)
}

// grantAfterBackup returns options whose backup lacks a remotely durable grant of 2 units.
func (scenario *scenario) grantAfterBackup() disaster.RecoverOptions {
	scenario.t.Helper()
	options := disaster.RecoverOptions{Shards: scenario.listSiteShards(0)}
	sources, err := scenario.updateBackup(disk.NewMemoryFS()).ListSources(scenario.cluster, options.Shards)
	scenario.require(err == nil, "list: %v", err)
	scenario.grantRemotely()
	scenario.RunFor(2 * time.Second)
	options.Sources = sources
	return options
}

func TestSiteLossAfterEachHealthyStepKeepsRemotelyDurableWrite(t *testing.T) {
	t.Parallel()
	procedures := map[string]func(*scenario, topology.NodeID){
		"new disk": (*scenario).replaceDisk,
		"drain and stop": func(scenario *scenario, id topology.NodeID) {
			scenario.Drain(id)
			scenario.RunFor(time.Second)
			scenario.waitForHealthyStatus()
			scenario.replaceDisk(id) // The node no longer contributes anything, as after its removal.
		},
	}
	for name, applyStep := range procedures {
		for _, isBusy := range []bool{false, true} {
			for stepCount := 1; stepCount <= 3; stepCount++ {
				t.Run(fmt.Sprintf("%s/isBusy=%t/stepCount=%d", name, isBusy, stepCount), func(t *testing.T) {
					t.Parallel()
					scenario := newScenario(t, Config{Seed: uint64(stepCount), ShardCounts: []int{3, 6}}, 1000)
					scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "other", Quantity: 1000})
					options, holder := scenario.grantAfterBackup(), scenario.getHolder(0)
					for offset := range stepCount {
						applyStep(scenario, topology.MakeNodeID(1, (holder.GetIndex()+offset)%6))
						if isBusy {
							scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeHomedID(0), Pool: "other", Quantity: 1})
						}
						scenario.waitForHealthyStatus()
					}
					scenario.destroySite(0)
					scenario.restoreShards(options)
					scenario.expectUnits(2, 0)
				})
			}
		}
	}
}

func TestHolderIsRecordedAgainAfterItsRecordersGetNewDisks(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000)
	options, holder := scenario.grantAfterBackup(), scenario.getHolder(0)
	for _, id := range scenario.ListSiteNodes(1) {
		if id != holder {
			scenario.replaceDisk(id)
			scenario.waitForHealthyStatus()
		}
	}
	scenario.destroySite(0)
	scenario.Kill(holder)
	scenario.expectConsentError("node="+scenario.cluster.FormatNode(holder)+" held its latest off-site copy", options)
}

// The operator reads no status, so the idle shard has not noticed the new disks.
func TestRecoveryNeedsConsentWithoutAnyHolderRecord(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000)
	options := scenario.grantAfterBackup()
	for _, id := range scenario.ListSiteNodes(1) {
		scenario.replaceDisk(id)
		scenario.RunFor(3 * time.Second)
	}
	status := scenario.getClusterStatus()
	scenario.destroySite(0)
	scenario.require(status.Shards[0].Copy.Problem != "" && len(status.Findings) > 0, "copy=%+v findings=%+v, expected a problem", status.Shards[0].Copy, status.Findings)
	scenario.expectConsentError("has recorded the holder", options)
}

func TestRecoveryFromBackupNeedsConsentIfHoldersSiteIsLostToo(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 1000)
	options, holderSiteIndex := scenario.grantAfterBackup(), scenario.getHolder(0).GetSiteIndex()
	scenario.destroySite(0)
	scenario.destroySite(holderSiteIndex)
	options.Shards = append(options.Shards, scenario.listSiteShards(holderSiteIndex)...)
	scenario.expectConsentError("has recorded the holder", options)
}
