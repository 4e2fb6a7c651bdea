package poolview

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// runWithAddedShard lists a shard of map version 1 in the configuration, and creates the pool "show".
func runWithAddedShard(t *testing.T, test func(*testing.T, *testCluster, topology.ShardID)) {
	for _, addsSite := range []bool{false, true} {
		t.Run(fmt.Sprint("addsSite=", addsSite), func(t *testing.T) {
			runOnCluster(t, 4, func(t *testing.T, cluster *testCluster) {
				if site := &cluster.layout.Sites[4]; addsSite {
					site.MapVersion = 1
				} else {
					site.AddedShards = []topology.AddedShard{{MapVersion: 1}}
				}
				cluster.restartAggregators(4, cluster.makeBackend(4))
				cluster.createPool("show", 10)
				test(t, cluster, topology.MakeShardID(4, 3))
			})
		})
	}
}

func (cluster *testCluster) sellAtAddedShard(added topology.ShardID) {
	cluster.mapVersion.Store(1)
	cluster.setUnreachable(added, false)
	cluster.setCounters(added, protocol.PoolCounters{Pool: "show", Allocated: 3})
}

// checkReads requires that each complete read has expectedAllocated, and returns the number of incomplete ones.
func checkReads(t *testing.T, view *View, expectedAllocated int64) (incompleteCount int) {
	t.Helper()
	statuses := map[string]PoolStatus{}
	for name, read := range readers {
		statuses[name] = read(view)
	}
	audit, _ := view.AuditPool("show")
	statuses["audit"] = PoolStatus{Allocated: audit.Totals.Allocated, Complete: audit.Complete}
	page := view.AuditPools("", "", 1)
	statuses["audit page"] = PoolStatus{Allocated: page.Audits[0].Totals.Allocated, Complete: page.Complete}
	for name, status := range statuses {
		if !status.Complete {
			incompleteCount++
		} else if status.Allocated != expectedAllocated {
			t.Errorf("reader=%q: got status=%+v, expected allocated=%d", name, status, expectedAllocated)
		}
	}
	return incompleteCount
}

func TestReadsStayCompleteThroughGrowth(t *testing.T) {
	runWithAddedShard(t, func(t *testing.T, cluster *testCluster, added topology.ShardID) {
		view := cluster.newView(0)
		cluster.setUnreachable(added, true) // It has not been created.
		incompleteCount := checkReads(t, view, 0)
		cluster.sellAtAddedShard(added)
		time.Sleep(maxStaleness + time.Millisecond)
		if incompleteCount += checkReads(t, view, 3) + checkReads(t, cluster.newView(0), 3); incompleteCount > 0 {
			t.Errorf("incompleteCount=%d", incompleteCount)
		}
	})
}

func TestOldConfigurationMakesReadsIncomplete(t *testing.T) {
	runWithAddedShard(t, func(t *testing.T, cluster *testCluster, added topology.ShardID) {
		makeOldBackend := func(siteIndex int) Backend {
			backend := cluster.makeBackend(siteIndex).(*apitest.Backend)
			backend.Cluster = cluster.layout.LimitToMapVersion(0)
			return backend
		}
		cluster.sellAtAddedShard(added)
		if siteIndex := added.GetSiteIndex(); cluster.layout.Sites[siteIndex].MapVersion == 0 {
			cluster.restartAggregators(siteIndex, makeOldBackend(siteIndex))
			checkReads(t, cluster.newView(0), 3)
		}
		view := New(makeOldBackend(0), 0)
		checkReads(t, view, 3)
		export, _ := view.StartExport("show", true)
		var err error
		for err == nil {
			_, err = export.ReadGrants()
		}
		if _, code := view.StartExport("show", false); code != protocol.CodeHomeUnreachable || errors.Is(err, io.EOF) {
			t.Errorf("the export has code=%d, and the partial one err=%v", code, err)
		}
	})
}

// Only the added shard knows the pool, as after its origin has lost it.
func TestAuditPageReadsTheNamesOfAddedShards(t *testing.T) {
	runWithAddedShard(t, func(t *testing.T, cluster *testCluster, added topology.ShardID) {
		cluster.sellAtAddedShard(added)
		cluster.setCounters(added, protocol.PoolCounters{Pool: "lost", Allocated: 2})
		if page := cluster.newView(0).AuditPools("lost", "", 5); !page.Complete || len(page.Audits) != 1 || page.Audits[0].Balanced {
			t.Errorf("got page=%+v, expected one unbalanced audit", page)
		}
	})
}

func TestPolledStatusShowsOversellAndDetachedHandoffOfAddedShard(t *testing.T) {
	runWithAddedShard(t, func(t *testing.T, cluster *testCluster, added topology.ShardID) {
		view := cluster.newView(0)
		checkReads(t, view, 0)
		cluster.sellAtAddedShard(added)
		for isDetached, expected := range map[bool]PoolStatus{
			false: {Name: "show", Limit: 10, Allocated: 13, Complete: true},
			true:  {Name: "show", Limit: 10, UnverifiedExcess: 13, Available: 10},
		} {
			cluster.setCounters(added, protocol.PoolCounters{Pool: "show", Allocated: 13, HadDetachedHandoff: isDetached})
			time.Sleep(maxStaleness + time.Millisecond)
			for name, read := range readers {
				if status := read(view); status != expected {
					t.Errorf("%s: got status=%+v, expected %+v", name, status, expected)
				}
			}
		}
	})
}
