package sim

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// storedCluster describes the disks of a fixture, and what the release that wrote them made of them after a restart.
type storedCluster struct {
	StoppedAt  time.Duration
	Recoveries []topology.Recovery
	// IsUnsettled is set if the other results follow a settlement with AssumesSold.
	IsUnsettled bool
	// Pending has each release that was in progress, and a cancel for each grant request without a final response.
	Pending   []protocol.Request
	Responses []storedResponse
	Pools     []storedTotals
}

type storedTotals struct {
	Name             string
	Limit, Allocated int64
	// Sellable is the largest quantity that a grant gets after those of the preceding pools, or -1 if the pool is closed.
	Sellable int64
}

// The simulator of commit 443e1dfa wrote the fixtures, with testdata/443e1dfa-writer.patch, and killed every node.
//
//   - ordinary has every kind of call and refusal, in ids of each site, completed handoffs, deleted pools, and a settled recovery.
//   - handoffs has a pool for each combination of: open or detached; applied at the target or lost on the way; of a release,
//     a cart's item or an expiry. The pools named "countonly" add open count-only ones.
//   - unsettled has a recovered site with lost sales, to which another had detached handoffs.
//   - sealed has a settlement that was interrupted after its seal.
func TestDirectoriesOfTheLastReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ordinary", "handoffs", "unsettled", "sealed"} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 8, func(t *testing.T, seed uint64) {
				scenario, stored := loadStoredCluster(t, name, seed)
				scenario.upgradeStoredCluster(stored)
			})
		})
	}
}

// loadStoredCluster returns a scenario whose nodes are stopped.
func loadStoredCluster(t *testing.T, name string, seed uint64) (*scenario, *storedCluster) {
	archive, err := zip.OpenReader(fmt.Sprintf("testdata/443e1dfa-%s.zip", name))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	var stored storedCluster
	if data, err := fs.ReadFile(archive, "description.json"); err != nil || json.Unmarshal(data, &stored) != nil || len(stored.Responses) == 0 {
		t.Fatalf("description.json is unreadable or empty: err=%v", err)
	}
	scenario := loadArchivedCluster(t, archive, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, stored.Responses)
	scenario.editCluster(func(cluster *topology.Cluster) { cluster.Recoveries = stored.Recoveries })
	scenario.RunFor(stored.StoppedAt + time.Minute)
	return scenario, &stored
}

// loadArchivedCluster gives each stopped node its directory of archive.
func loadArchivedCluster(t *testing.T, archive fs.FS, config Config, responses []storedResponse) *scenario {
	// The state checks need every shard's history from its start. The checkpoints are due at once, so they are converted too.
	config.SkipsStateChecks, config.Tuning, config.Trace = true, shard.Tuning{CheckpointBytes: 16 << 10}, openTrace(t)
	scenario := &scenario{Simulator: New(config), t: t}
	for _, node := range scenario.GetCluster().ListNodes() {
		scenario.Kill(node)
		scenario.nodes[node].fs = loadArchivedDisk(t, archive, scenario.GetCluster().GetNode(node).Name)
	}
	for _, stored := range responses {
		scenario.oversell.recordRequest(stored.Request)
	}
	return scenario
}

func (scenario *scenario) upgradeStoredCluster(stored *storedCluster) {
	for range scenario.config.Seed {
		scenario.interruptConversion()
	}
	scenario.startNodes(scenario.cluster.ListNodes())
	if stored.IsUnsettled {
		scenario.RunFor(witnessDelay)
		scenario.settle(disaster.SettleOptions{AssumesSold: true})
	}
	for _, call := range scenario.executeAll(stored.Pending) {
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a success", call)
	}
	scenario.expectStoredResponses(stored.Responses)
	scenario.expectBalancedAudits(stored.Pools)
	if scenario.config.Seed%2 == 1 { // A recovery inherits the totals from the records alone.
		for siteIndex := range scenario.cluster.Sites {
			_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(siteIndex), IsForced: true})
			scenario.require(err == nil, "recover: %v", err)
			scenario.settle(disaster.SettleOptions{})
		}
		scenario.expectBalancedAudits(stored.Pools)
	}
	for _, pool := range stored.Pools {
		if pool.Sellable < 0 {
			scenario.expectCode(protocol.CodePoolClosed, 0, makePoolGrant(scenario.MakeID(0)+"-closed", pool.Name, 1))
			continue
		}
		// The suffixes keep the ids apart from those of the fixture.
		scenario.expectCode(protocol.CodeSoldOut, 1, makePoolGrant(scenario.MakeID(1)+"-excess", pool.Name, pool.Sellable+1))
		if pool.Sellable > 0 {
			scenario.expectCode(protocol.CodeOK, 2, makePoolGrant(scenario.MakeID(2)+"-rest", pool.Name, pool.Sellable))
		}
	}
}

// executeAll sends requests at once, from each site in turn, and returns their final responses.
func (scenario *scenario) executeAll(requests []protocol.Request) (calls []*Call) {
	for index, request := range requests {
		calls = append(calls, scenario.SubmitUntilFinal(index%len(scenario.cluster.Sites), request, nil))
	}
	scenario.WaitForResponses(calls...)
	return calls
}

// expectBalancedAudits reads every shard of the idle cluster, and compares both its counters and its grants with pools.
func (scenario *scenario) expectBalancedAudits(pools []storedTotals) {
	scenario.RunFor(witnessDelay)
	for _, pool := range pools {
		var requests []protocol.Request
		for _, id := range scenario.cluster.ListShards() {
			query := &protocol.Query{Shard: id, Pools: []string{pool.Name}, IncludeLinks: true}
			requests = append(requests, protocol.Request{Operation: protocol.OperationReadPools, Query: query},
				protocol.Request{Operation: protocol.OperationListGrants, Pool: pool.Name, Query: query})
		}
		var totals PoolTotals
		var listedUnits, quarantinedUnits int64
		for _, call := range scenario.executeAll(requests) {
			scenario.require(call.Response.Report != nil, "%v, expected a report", call)
			for _, counters := range call.Response.Report.Pools {
				totals.addCounters(&counters, 1)
				quarantinedUnits += counters.Quarantined
			}
			if call.Request.Operation == protocol.OperationListGrants {
				listedUnits += scenario.sumRemainingUnits(call)
			}
		}
		scenario.require(totals.Limit == pool.Limit && totals.Allocated == pool.Allocated && listedUnits == pool.Allocated &&
			totals.Free+totals.InFlight == totals.GetUnallocated() && quarantinedUnits == 0,
			"totals=%+v listedUnits=%d quarantinedUnits=%d, expected %+v", totals, listedUnits, quarantinedUnits, pool)
	}
}
