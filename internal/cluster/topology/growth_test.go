package topology

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func appendTestNodes(cluster *Cluster, siteIndex, count int) {
	site := &cluster.Sites[siteIndex]
	for range count {
		site.Nodes = append(site.Nodes, Node{Host: fmt.Sprint(len(site.Nodes))})
	}
}

func appendTestSite(cluster *Cluster, shardCount int, mapVersion uint32) {
	cluster.Sites = append(cluster.Sites, Site{Name: fmt.Sprint("s", len(cluster.Sites)), ShardCount: shardCount, MapVersion: mapVersion})
	appendTestNodes(cluster, len(cluster.Sites)-1, shardCount)
}

// growRandomly returns every version of a cluster's map.
func growRandomly(random *rand.Rand) []*Cluster {
	versions := []*Cluster{{ReplicaCount: 3}}
	for siteIndex := range 1 + random.IntN(3) {
		appendTestSite(versions[0], 3+random.IntN(9), 0)
		versions[0].Sites[siteIndex].BrokerCount = 1 + random.IntN(12)%versions[0].Sites[siteIndex].ShardCount
	}
	for version := range uint32(12) {
		next := &Cluster{ReplicaCount: 3, Sites: slices.Clone(versions[version].Sites)}
		if siteIndex := random.IntN(len(next.Sites)); random.IntN(5) == 0 {
			appendTestSite(next, 3+random.IntN(3), version+1)
		} else {
			appendTestNodes(next, siteIndex, 1+random.IntN(2)) // The first of two is a spare.
			next.AppendShards(siteIndex, 1)
		}
		versions = append(versions, next)
	}
	return versions
}

func TestGrowthMovesNothing(t *testing.T) {
	for seed := range uint64(30) {
		versions := growRandomly(rand.New(rand.NewPCG(seed, 0)))
		latest := versions[len(versions)-1]
		for version, earlier := range versions {
			listMappings := func(cluster *Cluster) (values []any) {
				for index, shard := range earlier.ListShards() {
					key, siteIndex := fmt.Sprint(index), shard.GetSiteIndex()
					for _, id := range []string{key, "@" + earlier.Sites[siteIndex].Name + ":" + key, "@" + earlier.FormatShard(shard) + ":"} {
						home, err := cluster.GetHomeShard(id)
						values = append(values, home, err)
					}
					values = append(values, cluster.GetOrigin(key), cluster.GetBroker(key, siteIndex), cluster.HashLayout(0, siteIndex),
						cluster.GetInitialReplicas(shard), cluster.GetPreferredLeader(shard), cluster.GetShardMapVersion(shard))
				}
				return values
			}
			if !reflect.DeepEqual(listMappings(earlier), listMappings(latest)) {
				t.Errorf("seed=%d: a mapping has changed since version=%d", seed, version)
			}
			if limited := latest.LimitToMapVersion(uint32(version)); !slices.Equal(limited.ListShards(), earlier.ListShards()) || int(limited.GetMapVersion()) != version {
				t.Errorf("seed=%d version=%d: got shards=%v, expected %v", seed, version, limited.ListShards(), earlier.ListShards())
			}
		}
	}
}

func TestRanksNameEachShardOfAGrownSiteOnce(t *testing.T) {
	for seed := range uint64(30) {
		for _, cluster := range growRandomly(rand.New(rand.NewPCG(seed, 0))) {
			site := &cluster.Sites[0]
			for _, broker := range cluster.ListShards()[:site.GetBrokerCount()] {
				var ranked []ShardID
				for rank := range site.ShardCount {
					ranked = append(ranked, cluster.GetRankedShard(broker, rank))
				}
				if ranked[0] != broker || !slices.Equal(slices.Sorted(slices.Values(ranked)), cluster.ListShards()[:site.ShardCount]) {
					t.Fatalf("seed=%d broker=%d: got order=%v", seed, broker, ranked)
				}
			}
		}
	}
}

func TestDoubledSiteIsBalanced(t *testing.T) {
	for count := 3; count <= 40; count++ {
		cluster, replicaCounts := &Cluster{ReplicaCount: 3}, map[NodeID]int{}
		appendTestSite(cluster, count, 0)
		appendTestNodes(cluster, 0, count)
		cluster.AppendShards(0, count)
		for _, shard := range cluster.ListShards() {
			for _, node := range cluster.GetInitialReplicas(shard) {
				if replicaCounts[node]++; replicaCounts[node] > 3 {
					t.Errorf("count=%d: node=%d has more than 3 replicas", count, node)
				}
			}
		}
	}
}
