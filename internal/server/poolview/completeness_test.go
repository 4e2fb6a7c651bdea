package poolview

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestNewPoolIsNeverCompleteWithoutItsLimit(t *testing.T) {
	for seed := range uint64(30) {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			random, view := rand.New(rand.NewPCG(seed, 0)), cluster.newView(0)
			origin := cluster.layout.GetOrigin("show")
			cluster.beforeShardRead = func(query *protocol.Query) { // The origin is read first.
				if query.Shard != origin {
					time.Sleep(50 * time.Millisecond)
				}
			}
			receiver := cluster.layout.ListShards()[seed%15]
			time.AfterFunc(time.Duration(random.IntN(130))*time.Millisecond, func() {
				cluster.setCounters(receiver, protocol.PoolCounters{Pool: "show", Free: 5, KnownLimit: protocol.KnownLimit{Limit: 10}})
				cluster.createPool("show", 10)
			})
			go view.GetDistributions([]string{"show"})
			for range 20 {
				statuses := slices.Concat(view.ListPools(PoolFilter{}).Pools, view.ListPools(PoolFilter{Names: []string{"show"}}).Pools)
				for _, distribution := range view.GetDistributions([]string{"show"}) {
					statuses = append(statuses, distribution.PoolStatus)
				}
				if status, code := view.GetPool("show"); code == protocol.CodeOK {
					statuses = append(statuses, status)
				}
				if slices.ContainsFunc(statuses, func(status PoolStatus) bool { return status.Limit != 10 }) {
					t.Fatalf("seed=%d: got statuses=%+v, expected limit=10", seed, statuses)
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
}

func TestLaterAuditPageHasEveryPoolOverOneSecondOld(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.createPool("show-1", 1)
		cluster.createPool("show-2", 1)
		view := cluster.newView(0)
		cursor := view.AuditPools("", "", 1).NextCursor
		for expectedCount := 2; expectedCount < 6; expectedCount++ {
			cluster.createPool(fmt.Sprint("show-", expectedCount+1), 1)
			time.Sleep(maxStaleness + time.Millisecond)
			if page := view.AuditPools("", cursor, 10); !page.Complete || len(page.Audits) != expectedCount {
				t.Fatalf("got complete=%t and audit_count=%d, expected %d", page.Complete, len(page.Audits), expectedCount)
			}
		}
	})
}

func TestAuditPagesCoverPoolsBeyondAShardsPage(t *testing.T) {
	for seed := range uint64(3) {
		runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			var expected, actual []string
			for index := range 8 * testPageSize {
				pool, isDeleted := fmt.Sprintf("%c-%05d", 'a'+index/(3*testPageSize), index), random.IntN(3) == 0
				cluster.setCounters(0, protocol.PoolCounters{Pool: pool})
				cluster.setCounters(cluster.layout.GetOrigin(pool), protocol.PoolCounters{Pool: pool, Deleted: isDeleted})
				if pool[0] == 'b' && !isDeleted {
					expected = append(expected, pool)
				}
			}
			view, pageSize := cluster.newView(0), 100+random.IntN(MaxAuditPageSize-100)
			for page := view.AuditPools("b", "", pageSize); ; page = view.AuditPools("b", page.NextCursor, pageSize) {
				for _, audit := range page.Audits {
					actual = append(actual, audit.Totals.Pool)
				}
				if page.NextCursor == "" {
					break
				}
				if len(page.Audits) != pageSize {
					t.Fatalf("seed=%d: audit_count=%d before the last page, expected %d", seed, len(page.Audits), pageSize)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("seed=%d: got %d names, expected %d", seed, len(actual), len(expected))
			}
		})
	}
}

func TestAuditPageIsCompleteAtOnceAfterAHeal(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.createPool("show", 10)
		view, failed := cluster.newView(0), cluster.selectRemoteShard("show", 0)
		cluster.setUnreachable(failed, true)
		view.ListPools(PoolFilter{})
		view.ListPools(PoolFilter{Limit: 1})
		cluster.setUnreachable(failed, false)
		if page := view.AuditPools("", "", 1); !page.Complete {
			t.Errorf("got page=%+v", page)
		}
	})
}

func TestFirstStatusDuringAnOutageHasTheRespondingShards(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		view, origin := cluster.newView(0), cluster.layout.GetOrigin("show")
		cluster.createPool("polled", 1)
		cluster.setCounters(origin, protocol.PoolCounters{Pool: "show", Limit: 10, Free: 4, KnownLimit: protocol.KnownLimit{Limit: 10}})
		cluster.setCounters(cluster.selectRemoteShard("show", 1), protocol.PoolCounters{Pool: "show", Allocated: 1, Free: 2})
		cluster.setUnreachable(cluster.selectRemoteShard("show", 0), true)
		view.GetPool("polled")
		time.Sleep(3 * time.Second)
		if status, _ := view.GetPool("show"); status != (PoolStatus{Name: "show", Limit: 10, Allocated: 1, Available: 6}) {
			t.Errorf("got status=%+v, expected allocated=1 and available=6", status)
		}
	})
}

func TestIncompleteStatusShowsUnitsThatASilentShardHasFreed(t *testing.T) {
	for name, read := range readers {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			silent := cluster.selectRemoteShard("show", 0)
			cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{
				Pool: "show", Limit: 10, Allocated: 12, Free: 3, KnownLimit: protocol.KnownLimit{Limit: 10},
			})
			cluster.setCounters(silent, protocol.PoolCounters{Pool: "show", Allocated: -5})
			cluster.setUnreachable(silent, true)
			if status := read(cluster.newView(0)); status != (PoolStatus{Name: "show", Limit: 10, Allocated: 7, UnverifiedExcess: 5, Available: 3}) {
				t.Errorf("%s: got status=%+v, expected allocated=7 and available=3", name, status)
			}
		})
	}
}

// Two shards pass units to each other all the time, so whichever is read later has received more than the other had sent.
func TestAuditOfACorrectBusyPoolIsNeverUnbalanced(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		origin, other := cluster.layout.GetOrigin("show"), cluster.selectRemoteShard("show", 1)
		var transferCount atomic.Uint64
		cluster.beforeShardRead = func(query *protocol.Query) {
			if query.Shard != origin && query.Shard != other {
				return
			}
			total := transferCount.Add(1)
			makeLinks := func(peer topology.ShardID) []protocol.LinkCounters {
				return []protocol.LinkCounters{{Peer: peer, Sent: total, Received: total}}
			}
			cluster.setCounters(origin, protocol.PoolCounters{Pool: "show", Limit: 100, Allocated: int64(total), Free: 100 - int64(total), Links: makeLinks(other)})
			cluster.setCounters(other, protocol.PoolCounters{Pool: "show", Links: makeLinks(origin)})
		}
		view := cluster.newView(origin.GetSiteIndex())
		if audit, _ := view.AuditPool("show"); audit.Complete && !audit.Balanced {
			t.Errorf("got a complete audit that is not balanced: totals=%+v", audit.Totals)
		}
		if _, code := view.StartExport("show", false); code != protocol.CodeOK {
			t.Errorf("the export got code=%d, although every shard responds", code)
		}
	})
}

func TestAuditNeverShowsMoreHeldThanAllocated(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10, Held: 10})
		cluster.setCounters(cluster.selectRemoteShard("show", 1), protocol.PoolCounters{Pool: "show", Allocated: -2, ReportedCount: 2, Free: 2})
		if audit, _ := cluster.newView(0).AuditPool("show"); audit.Totals.Held != 8 || !audit.Balanced {
			t.Errorf("got totals=%+v and balanced=%t during a handoff, expected held=8", audit.Totals, audit.Balanced)
		}
	})
}

// After a recent credit, the same counters can be those of a correct pool that has resold 3 units between two reads.
func TestStatusExceedsTheLimitOnlyForAProvenOversell(t *testing.T) {
	for name, read := range readers {
		for hasRecentCredit, allocated := range map[bool]int64{false: 13, true: 10} {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10})
				cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3, HasRecentCredit: hasRecentCredit})
				if status := read(cluster.newView(0)); status != (PoolStatus{Name: "show", Limit: 10, Allocated: allocated, UnverifiedExcess: 13 - allocated, Complete: true}) {
					t.Errorf("%s, has_recent_credit=%t: got status=%+v, expected allocated=%d", name, hasRecentCredit, status, allocated)
				}
			})
		}
	}
}

// Each page of the receiver takes 0.9 s, so its credit is no longer recent when the last one is read.
func TestSlowListShowsNoFalseOversell(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		receiver := cluster.selectRemoteShard("show", 0)
		for index := range 4 * testPageSize {
			cluster.setCounters(receiver, protocol.PoolCounters{Pool: fmt.Sprint("a-", index)})
		}
		cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10})
		cluster.setCounters(receiver, protocol.PoolCounters{Pool: "show", Allocated: 3})
		cluster.beforeShardRead = func(query *protocol.Query) {
			if query.Shard == receiver {
				time.Sleep(900 * time.Millisecond)
			}
		}
		if page := cluster.newView(0).ListPools(PoolFilter{}); !page.Complete || page.Pools[len(page.Pools)-1].Allocated != 10 {
			t.Errorf("got complete=%t and status=%+v, expected allocated=10", page.Complete, page.Pools[len(page.Pools)-1])
		}
	})
}

func TestFirstAuditPageNamesPoolsWithoutTheirAggregator(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, cluster *testCluster) {
		cluster.setCounters(topology.MakeShardID(1, 0), protocol.PoolCounters{Pool: "show", Allocated: 2})
		cluster.setUnreachable(topology.MakeShardID(1, 5), true)
		if page := cluster.newView(0).AuditPools("sh", "", 1); page.Complete || len(page.Audits) != 1 {
			t.Errorf("got page=%+v, expected one incomplete audit", page)
		}
	})
}
