package poolview

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestAudit(t *testing.T) {
	for name, test := range map[string]struct {
		sent, received   uint64
		receiverFree     int64
		isUnreachable    bool
		expectedInFlight int64
		isBalanced       bool
	}{
		"settled":        {sent: 4, received: 4, receiverFree: 4, isBalanced: true},
		"in flight":      {sent: 4, received: 1, receiverFree: 1, expectedInFlight: 3, isBalanced: true},
		"wrapped around": {sent: 1, received: math.MaxUint64 - 1, receiverFree: 1, expectedInFlight: 3, isBalanced: true},
		"leaked":         {sent: 4, received: 4, receiverFree: 3},
		"credited twice": {sent: 4, received: 8, receiverFree: 8, expectedInFlight: -4},
		"unreachable":    {sent: 4, received: 4, receiverFree: 4, isUnreachable: true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				origin, receiver := cluster.layout.GetOrigin("show"), cluster.selectRemoteShard("show", 1)
				cluster.setCounters(origin, protocol.PoolCounters{
					Pool: "show", Limit: 10, Allocated: 1, Free: 5, Links: []protocol.LinkCounters{{Peer: receiver, Sent: test.sent}},
				})
				cluster.setCounters(receiver, protocol.PoolCounters{
					Pool: "show", Free: test.receiverFree, Links: []protocol.LinkCounters{{Peer: origin, Received: test.received}},
				})
				cluster.setUnreachable(receiver, test.isUnreachable)
				audit, _ := cluster.newView(0).AuditPool("show")
				if audit.InFlight != test.expectedInFlight || audit.Balanced != test.isBalanced || audit.Complete == test.isUnreachable {
					t.Errorf("got in_flight=%d balanced=%t complete=%t", audit.InFlight, audit.Balanced, audit.Complete)
				}
			})
		})
	}
}

func TestAuditAfterHandoffs(t *testing.T) {
	for name, test := range map[string]struct {
		origin, other protocol.PoolCounters
		isBalanced    bool
	}{
		"negative at the origin":          {protocol.PoolCounters{Limit: 10, Allocated: -3, Free: 9}, protocol.PoolCounters{Allocated: 4}, true},
		"negative after a limit decrease": {protocol.PoolCounters{Limit: 10, Allocated: 4, Free: 5}, protocol.PoolCounters{Limit: -2, Allocated: -1}, true},
		"negative count":                  {protocol.PoolCounters{Limit: 10, Allocated: 4, Free: 7}, protocol.PoolCounters{Allocated: -1}, false},
		"negative total":                  {protocol.PoolCounters{Limit: 10, Allocated: -3, Free: 11}, protocol.PoolCounters{Allocated: 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				test.origin.Pool, test.other.Pool = "show", "show"
				cluster.setCounters(cluster.layout.GetOrigin("show"), test.origin)
				cluster.setCounters(cluster.selectRemoteShard("show", 1), test.other)
				if audit, _ := cluster.newView(0).AuditPool("show"); audit.Balanced != test.isBalanced {
					t.Errorf("got balanced=%t with totals=%+v", audit.Balanced, audit.Totals)
				}
			})
		})
	}
}

func TestAuditRereadsSenderOfConcurrentTransfer(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.createPool("show", 10)
		origin, receiver := cluster.layout.GetOrigin("show"), cluster.selectRemoteShard("show", 1)
		// The transfer comes after the read of the nearby origin, and before that of the receiver.
		time.AfterFunc(testRoundTrip/4, func() {
			cluster.setCounters(origin, protocol.PoolCounters{Pool: "show", Limit: 10, Links: []protocol.LinkCounters{{Peer: receiver, Sent: 10}}})
			cluster.setCounters(receiver, protocol.PoolCounters{Pool: "show", Free: 10, Links: []protocol.LinkCounters{{Peer: origin, Received: 10}}})
		})
		if audit, _ := cluster.newView(origin.GetSiteIndex()).AuditPool("show"); !audit.Balanced || audit.Totals.Free != 10 {
			t.Errorf("got balanced=%t free=%d", audit.Balanced, audit.Totals.Free)
		}
	})
}

// createScatteredPool makes random transfers and grants, with totals that wrap around. A corruption of 1 to 3 then
// breaks one of the audit's conditions alone. It returns the expected audit.
func (cluster *testCluster) createScatteredPool(random *rand.Rand, pool string, corruption int) Audit {
	const limit = 1000
	shards, sender := cluster.layout.ListShards(), cluster.layout.GetOrigin(pool)
	expected := Audit{Totals: protocol.PoolCounters{Pool: pool, Limit: limit}, Complete: true, Balanced: corruption == 0}
	shards = slices.DeleteFunc(shards, func(shard topology.ShardID) bool { return shard == sender })
	random.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	counters, corruptedStep := protocol.PoolCounters{Pool: pool, Limit: limit, Free: limit}, random.IntN(6)
	for step, receiver := range shards[:6] {
		sent, inFlight, allocated, earlier := counters.Free/2+10, random.Int64N(3), random.Int64N(3), random.Uint64()
		switch {
		case step != corruptedStep:
		case corruption == 1: // A leak.
			counters.Free--
			expected.Totals.Free--
		case corruption == 2: // A duplicate credit.
			inFlight = -1
		case corruption == 3: // A debit beyond the free units.
			sent = counters.Free + 1
		}
		counters.Free -= sent
		counters.Links = append(counters.Links, protocol.LinkCounters{Peer: receiver, Sent: earlier + uint64(sent), Received: earlier})
		cluster.setCounters(sender, counters)
		link := protocol.LinkCounters{Peer: sender, Sent: earlier, Received: earlier + uint64(sent-inFlight)}
		sender, counters = receiver, protocol.PoolCounters{Pool: pool, Allocated: allocated, Free: sent - inFlight - allocated, Links: []protocol.LinkCounters{link}}
		expected.InFlight += inFlight
		expected.Totals.Allocated += allocated
	}
	cluster.setCounters(sender, counters)
	expected.Totals.Free += limit - expected.InFlight - expected.Totals.Allocated
	return expected
}

func TestAuditPagesMatchRandomLedgers(t *testing.T) {
	for seed := range uint64(20) {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			var expected, actual []Audit
			for index := range 1 + random.IntN(40) {
				expected = append(expected, cluster.createScatteredPool(random, fmt.Sprintf("show-%02d", index), random.IntN(4)))
			}
			cluster.createPool("show", 1)
			cluster.createPool("tour", 1)
			cluster.setCounters(cluster.layout.GetOrigin("show-0"), protocol.PoolCounters{Pool: "show-0", Deleted: true})
			view, pageSize := cluster.newView(0), 1+random.IntN(20)
			for cursor, hasMore := "", true; hasMore; {
				page := view.AuditPools("show-", cursor, pageSize)
				if !page.Complete || len(page.Audits) > pageSize {
					t.Fatalf("seed=%d pageSize=%d: got page=%+v", seed, pageSize, page)
				}
				actual, cursor, hasMore = append(actual, page.Audits...), page.NextCursor, page.NextCursor != ""
			}
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("seed=%d: got audits=%+v: expected %+v", seed, actual, expected)
			}
		})
	}
}

func TestAuditPageReadsEachShardOnceForNamesAndOnceForCounters(t *testing.T) {
	const shardsPerSite = 40
	runOnCluster(t, shardsPerSite, func(t *testing.T, cluster *testCluster) {
		random := rand.New(rand.NewPCG(1, 2))
		for index := range MaxAuditPageSize {
			cluster.createScatteredPool(random, fmt.Sprint("show-", index), 0)
		}
		view := cluster.newView(0)
		page := view.AuditPools("", "", MaxAuditPageSize)
		expectedCount := 2 * len(cluster.layout.Sites) * (1 + shardsPerSite)
		if count := cluster.takeRequestCount(); count != expectedCount || len(page.Audits) != MaxAuditPageSize {
			t.Errorf("got request_count=%d for audit_count=%d: expected %d requests", count, len(page.Audits), expectedCount)
		}
	})
}

func TestAuditNamesOnlyTheFailedShard(t *testing.T) {
	for shardIndex := range 3 { // The last one is the aggregator.
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.createPool("show", 10)
			view, failed := cluster.newView(0), cluster.selectRemoteShard("show", shardIndex)
			view.ListPools(PoolFilter{Limit: 1})
			cluster.setUnreachable(failed, true)
			page := view.AuditPools("", "", 1)
			if page.Complete || page.Audits[0].Balanced || !slices.Equal(page.UnreachableShards, []topology.ShardID{failed}) {
				t.Errorf("failed shard=%d: got page=%+v", failed, page)
			}
		})
	}
}

func TestAuditPageIsIncompleteIfPoolsMayBeMissing(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.createPool("show", 10)
		cluster.setUnreachable(cluster.layout.GetOrigin("show"), true)
		if page := cluster.newView(0).AuditPools("", "", 1); page.Complete {
			t.Errorf("got page=%+v", page)
		}
	})
}

func TestResentAuditRequestStartsNoMoreReads(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.setUnreachable(topology.MakeShardID(0, 0), true)
		var copies sync.WaitGroup
		for _, auditID := range []string{"first", "first", "second"} {
			copies.Go(func() { cluster.aggregators[0].ReadSite(&protocol.Query{Pools: []string{"show"}, AuditID: auditID}) })
			time.Sleep(siteTimeout / 4)
		}
		copies.Wait()
		if count := cluster.takeRequestCount(); count != 2*3 {
			t.Errorf("got request_count=%d: expected 3 for each of 2 audits", count)
		}
	})
}

func TestAuditSpreadsTheReadsOfASite(t *testing.T) {
	const shardCount, windowCount = 200, 10
	runOnCluster(t, shardCount, func(t *testing.T, cluster *testCluster) {
		go cluster.aggregators[0].ReadSite(&protocol.Query{Pools: []string{"show"}, AuditID: "audit"})
		totalCount := 0
		for range windowCount {
			time.Sleep(maxShardReadDelay / windowCount)
			count := cluster.takeRequestCount()
			if totalCount += count; count > shardCount/windowCount+1 {
				t.Errorf("got request_count=%d in one of %d windows", count, windowCount)
			}
		}
		if totalCount != shardCount {
			t.Errorf("got request_count=%d within maxShardReadDelay: expected %d", totalCount, shardCount)
		}
	})
}
