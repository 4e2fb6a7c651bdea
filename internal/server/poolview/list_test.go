package poolview

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// listAllPages fails unless each page is complete, and each but the last is full.
func listAllPages(t *testing.T, view *View, filter PoolFilter, pause time.Duration) (pools []PoolStatus) {
	for {
		page := view.ListPools(filter)
		if !page.Complete || page.NextCursor != "" && len(page.Pools) != filter.Limit || filter.Cursor != "" && len(page.Pools) == 0 {
			t.Fatalf("filter=%+v: got complete=%t, poolCount=%d and nextCursor=%q", filter, page.Complete, len(page.Pools), page.NextCursor)
		}
		if pools, filter.Cursor = append(pools, page.Pools...), page.NextCursor; page.NextCursor == "" {
			return pools
		}
		time.Sleep(pause)
	}
}

func TestPagesHoldEachSelectedPoolOnce(t *testing.T) {
	runOnCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		random := rand.New(rand.NewPCG(1, 2))
		var names []string
		allocatedByName := map[string]int64{}
		for index := range 1500 {
			name := fmt.Sprint(index)
			cluster.createPool(name, 100)
			counters := protocol.PoolCounters{Pool: name, Allocated: random.Int64N(100), Deleted: random.IntN(10) == 0 || name[0] == '3'}
			cluster.setCounters(cluster.selectRemoteShard(name, random.IntN(4)), counters)
			if !counters.Deleted {
				names, allocatedByName[name] = append(names, name), counters.Allocated
			}
		}
		slices.Sort(names)
		view := cluster.newView(0)
		for range 40 {
			filter := PoolFilter{Prefix: []string{"", "1", "3", "14", "x"}[random.IntN(5)], Limit: []int{0, 11, 90, 700}[random.IntN(4)]}
			for range random.IntN(2) * 60 {
				filter.Names = append(filter.Names, fmt.Sprint(random.IntN(2000)))
			}
			expected := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
				return !strings.HasPrefix(name, filter.Prefix) || filter.Names != nil && !slices.Contains(filter.Names, name)
			})
			pools := listAllPages(t, view, filter, 0)
			if !slices.EqualFunc(pools, expected, func(pool PoolStatus, name string) bool {
				return pool.Name == name && pool.Limit == 100 && pool.Allocated == allocatedByName[name]
			}) {
				t.Fatalf("filter=%+v: got pools=%v, expected %v", filter, pools, expected)
			}
		}
	})
}

func TestPagingCostIsLinear(t *testing.T) {
	runOnCluster(t, 8, func(t *testing.T, cluster *testCluster) {
		const poolCount = 10_000
		for index := range poolCount {
			name := fmt.Sprint("pool-", index)
			for siteIndex := range cluster.layout.Sites {
				cluster.setCounters(cluster.layout.GetBroker(name, siteIndex), protocol.PoolCounters{Pool: name})
			}
		}
		for _, limit := range []int{0, 1000} {
			pools := listAllPages(t, cluster.newView(0), PoolFilter{Limit: limit}, time.Minute)
			_, rowCount := cluster.takeRowCounts()
			if storedRowCount := poolCount * len(cluster.layout.Sites); len(pools) != poolCount || rowCount > storedRowCount {
				t.Errorf("limit=%d: read rowCount=%d of storedRowCount=%d for poolCount=%d", limit, rowCount, storedRowCount, len(pools))
			}
		}
	})
}

func TestPolledNamesNeverWait(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		filter := PoolFilter{Names: []string{"absent"}}
		for index := range 200 {
			filter.Names = append(filter.Names, fmt.Sprint("show-", index))
			cluster.createPool(filter.Names[index+1], 10)
		}
		view := cluster.newView(0)
		view.ListPools(filter)
		for range 30 {
			time.Sleep(170 * time.Millisecond)
			calledAt := time.Now()
			if page := view.ListPools(filter); !page.Complete || len(page.Pools) != 200 || time.Since(calledAt) > 0 {
				t.Fatalf("got complete=%t and poolCount=%d after %s", page.Complete, len(page.Pools), time.Since(calledAt))
			}
		}
		cluster.createPool("absent", 10)
		view.RecordCreation("absent")
		view.RecordDeletion("show-0")
		if pools := view.ListPools(filter).Pools; pools[0].Name != "absent" || pools[1].Name != "show-1" {
			t.Errorf("got pools=%v after a creation and a deletion", pools[:2])
		}
	})
}

func TestUnknownNameIsIncompleteWhileItsOriginIsUnreachable(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.createPool("show", 10)
		cluster.setUnreachable(cluster.layout.GetOrigin("show"), true)
		if page := cluster.newView(0).ListPools(PoolFilter{Names: []string{"show"}}); page.Complete {
			t.Errorf("got page=%+v", page)
		}
	})
}

func TestListOmitsPoolThatIsNewerThanTheReadingOfItsOrigin(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Free: 2})
		if page := cluster.newView(0).ListPools(PoolFilter{}); len(page.Pools) > 0 {
			t.Errorf("got page=%+v", page)
		}
	})
}
