package sim

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// storedResponse is what the build that wrote a fixture responded to a repeat of Request.
type storedResponse struct {
	Request  protocol.Request
	Response protocol.Response
}

// The simulators of commits 0bc6e99, 8ae7aad, 35de010, ac715e8 and 121a5fa5 wrote the fixtures, with checkpoints, and killed every node under
// load. They hold grants, holds, refusals, confirms, releases, cancels and adjustments, and 200 free units of showPool.
// That of format 5 also has expiries and saved refusals. That of format 6, whose nodes were idle, adds extensions, carts,
// choices, parents, amendments, off-site copies and a deleted pool.
func TestLoadedDirectoriesReplayEveryResponse(t *testing.T) {
	t.Parallel()
	for _, format := range []int{1, 2, 3, 5, 6} {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) {
			runSeeds(t, 8, func(t *testing.T, seed uint64) { upgradeAndReplay(t, format, seed) })
		})
	}
}

// loadDirectories returns a scenario whose nodes are stopped.
func loadDirectories(t *testing.T, format int, seed uint64) (*scenario, []storedResponse) {
	archive, err := zip.OpenReader(fmt.Sprintf("testdata/loaded-format-%d.zip", format))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	var responses []storedResponse
	if data, err := fs.ReadFile(archive, "responses.json"); err != nil || json.Unmarshal(data, &responses) != nil || len(responses) == 0 {
		t.Fatalf("responses.json is unreadable or empty: err=%v", err)
	}
	scenario := loadArchivedCluster(t, archive, Config{Seed: seed, ShardCounts: []int{3, 3}}, responses)
	for pool, limit := range map[string]int64{showPool: 1200, "front": 30, "back": 300, "parking": 100} {
		scenario.oversell.recordRequest(protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: limit})
	}
	return scenario, responses
}

func TestSettlementRestoresTheClaimsOfRaisesFromEarlierFormats(t *testing.T) {
	t.Parallel()
	scenario, responses := loadDirectories(t, 5, 0)
	lostSite := 1 - scenario.cluster.GetOrigin(showPool).GetSiteIndex()
	scenario.dropCopyMessages(lostSite)
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.RunFor(witnessDelay)
	scenario.Destroy(scenario.ListSiteNodes(lostSite)...)
	scenario.network.observePacket, scenario.network.faults = nil, nil
	scenario.startNodes(scenario.ListSiteNodes(lostSite))
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(lostSite), AcceptsLoss: true})
	scenario.require(err == nil, "recover: %v", err)
	raises := slices.DeleteFunc(responses, func(stored storedResponse) bool {
		return stored.Request.Operation != protocol.OperationAdjust || stored.Request.Quantity < 0 || stored.Response.Code != protocol.CodeOK ||
			scenario.getHome(stored.Request.ID).GetSiteIndex() != lostSite
	})
	scenario.require(len(raises) > 0, "the fixture has no raise in site=%d", lostSite)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	for _, raise := range raises {
		scenario.expectCode(protocol.CodeIDConflict, lostSite, protocol.Request{Operation: protocol.OperationCancel, ID: raise.Request.ID})
		scenario.require(scenario.expectCode(protocol.CodeOK, lostSite, raise.Request).Response.Replayed, "raise=%+v was minted again", raise.Request)
	}
}

func upgradeAndReplay(t *testing.T, format int, seed uint64) {
	const freeUnits = 200
	scenario, responses := loadDirectories(t, format, seed)
	nodes := scenario.GetCluster().ListNodes()
	for range seed {
		scenario.interruptConversion()
	}
	scenario.startNodes(nodes)
	scenario.expectStoredResponses(responses)
	for siteIndex := range 2 { // The second recovery inherits what the first has left of the totals.
		_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards((siteIndex + int(seed)) % 2), IsForced: true})
		scenario.require(err == nil, "recover: %v", err)
		scenario.settle(disaster.SettleOptions{})
	}
	scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeID(0), freeUnits+1))
	scenario.expectCode(protocol.CodeOK, 1, makeGrant(scenario.MakeID(1), freeUnits))
	scenario.verifyFeedOfStoredResponses(responses)
}

// expectStoredResponses repeats every request, before and after a power loss of all nodes.
func (scenario *scenario) expectStoredResponses(responses []storedResponse) {
	var requests []protocol.Request
	for _, stored := range responses {
		requests = append(requests, stored.Request)
	}
	nodes := scenario.cluster.ListNodes()
	for range 2 {
		for index, call := range scenario.executeAll(requests) {
			actual, expected := call.Response, responses[index].Response
			actual.Routing, actual.GrantState = protocol.Routing{}, 0 // These headers describe the present.
			scenario.require(reflect.DeepEqual(actual, expected), "%v has response=%+v, expected %+v", call, actual, expected)
		}
		for _, node := range nodes {
			scenario.require(scenario.nodes[node].process.engine.GetReplicaManager().GetCounters().Rebuilds == 0, "node %s found damage", formatID(node))
			scenario.Crash(node)
		}
		scenario.startNodes(nodes)
	}
}

// verifyFeedOfStoredResponses checks that the feed has exactly the stored grants, and adds up to the shards' counters.
func (scenario *scenario) verifyFeedOfStoredResponses(responses []storedResponse) {
	scenario.readFeedsToEnd()
	for _, stored := range responses {
		if request := stored.Request; request.Operation == protocol.OperationGrant && stored.Response.Code != protocol.CodeIDConflict {
			item := getOrAddEntry(scenario.feed.items, feedItemKey{request.ID, cmp.Or(stored.Response.Grant.Pool, request.ListItems()[0].Pool)})
			scenario.require(item.isGranted == (stored.Response.Code == protocol.CodeOK), "stored=%+v has state=%+v in the feed", stored, *item)
		}
	}
	var expected PoolTotals
	for _, id := range scenario.GetCluster().ListShards() {
		read := protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: id, Pools: []string{showPool}}}
		for _, counters := range scenario.expectCode(protocol.CodeOK, 0, read).Response.Report.Pools {
			expected.addCounters(&counters, 1)
		}
	}
	actual := scenario.feed.totals[showPool]
	scenario.require(actual.Allocated == expected.Allocated && actual.Held == expected.Held, "the feed has totals=%+v, expected %+v", *actual, expected)
}

// interruptConversion kills each node or cuts its power, once in the middle of its start and once soon after it.
func (scenario *scenario) interruptConversion() {
	random, nodes := scenario.GetRandom(), scenario.GetCluster().ListNodes()
	stopNode := drawElement(random, []func(*Simulator, topology.NodeID){(*Simulator).Kill, (*Simulator).Crash})
	for _, id := range nodes {
		node := scenario.nodes[id]
		node.fs.HaltAfter(random.IntN(30))
		node.process, _ = startProcess(node) // It fails if the disk has halted.
		node.fs.Restart()
		stopNode(scenario.Simulator, id)
	}
	scenario.startNodes(nodes)
	scenario.RunFor(drawLogUniform(random, time.Millisecond, time.Second))
	for _, id := range nodes {
		stopNode(scenario.Simulator, id)
	}
}
