package poolview

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const largeSiteSize = 40

// startSiteViews returns the loaded views of all nodes of the first site, whose polls have different phases.
func (cluster *testCluster) startSiteViews() (views []*View) {
	for index := range cluster.layout.Sites[0].ShardCount {
		views = append(views, New(cluster.makeBackend(0), topology.MakeNodeID(0, index)))
		views[index].table.markAsUsed()
		time.Sleep(7 * time.Millisecond)
	}
	keepPolling(views, 2*time.Second)
	return views
}

func TestNoNodeOfALargeSiteSendsAChangeToAllOthers(t *testing.T) {
	runOnCluster(t, largeSiteSize, func(t *testing.T, cluster *testCluster) {
		names := cluster.createPools(300)
		views := cluster.startSiteViews()
		cluster.takeSentBytes()
		for _, name := range names {
			cluster.setCounters(cluster.layout.GetOrigin(name), protocol.PoolCounters{Pool: name, Limit: 10, Allocated: 3, Free: 7, KnownLimit: protocol.KnownLimit{Limit: 10}})
		}
		time.Sleep(maxStaleness)
		// Seven copies of a row of 11 bytes, where 40 of 30 bytes would be 1,200.
		if sentBytes := slices.Max(slices.Collect(maps.Values(cluster.takeSentBytes()))); sentBytes > 80*len(names) {
			t.Errorf("one node sent %d bytes per changed pool", sentBytes/len(names))
		}
		for index, view := range views {
			page := view.ListPools(PoolFilter{})
			if !page.Complete || len(page.Pools) != len(names) || slices.ContainsFunc(page.Pools, func(status PoolStatus) bool { return status.Available != 7 }) {
				t.Fatalf("view %d: got page=%+v", index, page)
			}
		}
	})
}

// The round trip is the longest of TestPolledReadNeverWaitsForDistantSites.
func TestRelaysAddNoPollIntervalToTheAge(t *testing.T) {
	runOnCluster(t, maxDirectFollowerCount+1, func(t *testing.T, cluster *testCluster) {
		cluster.roundTrip = 450 * time.Millisecond
		cluster.createPool("show", 10)
		views := cluster.startSiteViews()
		cluster.takeRequestCount()
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			for index, view := range views {
				if status, _ := view.table.GetPool("show", GetOldestCompleteTime()); !status.Complete {
					t.Fatalf("view %d: got status=%+v", index, status)
				}
			}
		}
		// The shards, the other sites, the relays and the views each get five requests a second.
		if requestCount, expected := cluster.takeRequestCount(), 15*(5*len(views)+4+4+len(views)); requestCount > expected*11/10 {
			t.Errorf("got requestCount=%d, expected %d", requestCount, expected)
		}
	})
}

func TestFollowersLeaveAnUnreachableRelayOrAggregator(t *testing.T) {
	const shardCount = maxDirectFollowerCount + 1
	for _, shardIndex := range []int{shardCount - 1, shardCount - 2} {
		runOnCluster(t, shardCount, func(t *testing.T, cluster *testCluster) {
			cluster.createPool("show", 10)
			views := cluster.startSiteViews()
			if _, hasFollowers := cluster.takeSentBytes()[topology.MakeShardID(0, shardIndex)]; !hasFollowers {
				t.Fatalf("shardIndex=%d has no followers", shardIndex)
			}
			cluster.setUnreachable(topology.MakeShardID(0, shardIndex), true)
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3})
			keepPolling(views, testUnreachableDelay+3*time.Second)
			var reads sync.WaitGroup
			for index, view := range views {
				reads.Go(func() {
					if status, _ := view.GetPool("show"); status.Complete || status.Allocated+status.UnverifiedExcess != 3 {
						t.Errorf("shardIndex=%d, view %d: got status=%+v, expected 3 reported units", shardIndex, index, status)
					}
				})
			}
			reads.Wait()
			countSnapshots := func() (count uint32) {
				for _, view := range views {
					view.table.mutex.RLock()
					count += view.table.sources[0].snapshotCount
					view.table.mutex.RUnlock()
				}
				return count
			}
			snapshotCount := countSnapshots()
			if keepPolling(views, 2*testUnreachableDelay); countSnapshots() > snapshotCount {
				t.Errorf("shardIndex=%d: the views still load snapshots", shardIndex)
			}
		})
	}
}
