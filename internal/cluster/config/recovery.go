package config

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type recoveryDocument struct {
	MapVersion uint32                   `toml:"map_version"`
	Shards     []recoveredShardDocument `toml:"shards"`
}

type recoveredShardDocument struct {
	Name     string   `toml:"name"`
	Replicas []string `toml:"replicas"`
}

func parseRecoveries(cluster *topology.Cluster, entries []recoveryDocument) error {
	for recoveryIndex, entry := range entries {
		recovery := topology.Recovery{MapVersion: entry.MapVersion}
		for index, shardEntry := range entry.Shards {
			key := fmt.Sprintf("recoveries[%d].shards[%d]", recoveryIndex, index)
			shard, found := cluster.FindShard(shardEntry.Name)
			if !found {
				return fmt.Errorf("%s.name=%q is not a shard of the cluster", key, shardEntry.Name)
			}
			recovered := topology.RecoveredShard{Shard: shard}
			for _, name := range shardEntry.Replicas {
				node, found := cluster.FindNode(name)
				if !found || node.GetSiteIndex() != shard.GetSiteIndex() {
					return fmt.Errorf("%s.replicas names node=%q, which is not in the shard's site", key, name)
				}
				recovered.Replicas = append(recovered.Replicas, node)
			}
			recovery.Shards = append(recovery.Shards, recovered)
		}
		cluster.Recoveries = append(cluster.Recoveries, recovery)
	}
	return nil
}

func formatRecoveries(cluster *topology.Cluster) (entries []recoveryDocument) {
	for _, recovery := range cluster.Recoveries {
		entry := recoveryDocument{MapVersion: recovery.MapVersion}
		for _, recovered := range recovery.Shards {
			shardEntry := recoveredShardDocument{Name: cluster.FormatShard(recovered.Shard)}
			for _, node := range recovered.Replicas {
				shardEntry.Replicas = append(shardEntry.Replicas, cluster.FormatNode(node))
			}
			entry.Shards = append(entry.Shards, shardEntry)
		}
		entries = append(entries, entry)
	}
	return entries
}

func validateRecoveries(cluster *topology.Cluster) error {
	if len(cluster.Recoveries) > topology.MaxRecoveryCount {
		return fmt.Errorf("recoveries has %d entries, expected at most %d", len(cluster.Recoveries), topology.MaxRecoveryCount)
	}
	for recoveryIndex, recovery := range cluster.Recoveries {
		for index, recovered := range recovery.Shards {
			key := fmt.Sprintf("recoveries[%d].shards[%d]", recoveryIndex, index)
			var hosts []string
			for _, node := range recovered.Replicas {
				hosts = append(hosts, cluster.GetNode(node).Host)
			}
			slices.Sort(hosts)
			switch hostCount := len(slices.Compact(hosts)); {
			case index > 0 && recovered.Shard <= recovery.Shards[index-1].Shard:
				return fmt.Errorf("%s.name=%q is repeated or out of order", key, cluster.FormatShard(recovered.Shard))
			case recovery.MapVersion > cluster.GetMapVersion() || recovery.MapVersion < cluster.GetShardMapVersion(recovered.Shard):
				return fmt.Errorf("recoveries[%d].map_version=%d is not a version that has shard=%s", recoveryIndex, recovery.MapVersion, cluster.FormatShard(recovered.Shard))
			case len(hosts) != cluster.ReplicaCount || hostCount != cluster.ReplicaCount:
				return fmt.Errorf("%s.replicas has %d nodes on %d hosts, expected replicas=%d of each", key, len(hosts), hostCount, cluster.ReplicaCount)
			}
		}
	}
	return nil
}

func checkRecoveriesSuccessor(previous, next []topology.Recovery) error {
	err := requireNoFewer("recoveries", len(previous), len(next))
	for index := 0; err == nil && index < len(previous); index++ {
		if !reflect.DeepEqual(previous[index], next[index]) {
			err = fmt.Errorf("recoveries[%d] cannot change", index)
		}
	}
	return err
}
