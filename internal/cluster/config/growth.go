package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type addedShardDocument struct {
	MapVersion uint32   `toml:"map_version"`
	Replicas   []string `toml:"replicas"`
}

func parseAddedShards(site *topology.Site, siteIndex int, entries []addedShardDocument) error {
	for entryIndex, entry := range entries {
		added := topology.AddedShard{MapVersion: entry.MapVersion}
		for _, name := range entry.Replicas {
			index := slices.IndexFunc(site.Nodes, func(node topology.Node) bool { return node.Name == name })
			if index < 0 {
				return fmt.Errorf("sites[%d].added_shards[%d].replicas names node=%q, which is not in the site", siteIndex, entryIndex, name)
			}
			added.Replicas = append(added.Replicas, topology.MakeNodeID(siteIndex, index))
		}
		site.ShardCount, site.AddedShards = site.ShardCount+1, append(site.AddedShards, added)
	}
	return nil
}

func formatAddedShards(site *topology.Site) (entries []addedShardDocument) {
	for _, added := range site.AddedShards {
		entry := addedShardDocument{MapVersion: added.MapVersion}
		for _, node := range added.Replicas {
			entry.Replicas = append(entry.Replicas, site.Nodes[node.GetIndex()].Name)
		}
		entries = append(entries, entry)
	}
	return entries
}

func validateAddedShards(siteKey string, site *topology.Site, replicaCount int) error {
	if len(site.AddedShards) > topology.MaxAddedShardCount {
		return fmt.Errorf("%s.added_shards has %d entries, expected at most %d", siteKey, len(site.AddedShards), topology.MaxAddedShardCount)
	}
	leaders := keysByValue{}
	for index, added := range site.AddedShards {
		key, hosts := fmt.Sprintf("%s.added_shards[%d].replicas", siteKey, index), map[string]bool{}
		for _, node := range added.Replicas {
			hosts[site.Nodes[node.GetIndex()].Host] = true
		}
		if len(added.Replicas) != replicaCount || len(hosts) != replicaCount {
			return fmt.Errorf("%s has %d nodes on %d hosts, expected replicas=%d of each", key, len(added.Replicas), len(hosts), replicaCount)
		}
		leaderIndex := added.Replicas[0].GetIndex()
		if leaderIndex < site.GetInitialShardCount() {
			return fmt.Errorf("%s[0]=%q already leads an initial shard", key, site.Nodes[leaderIndex].Name)
		}
		if err := leaders.requireUnique(key+"[0]", site.Nodes[leaderIndex].Name); err != nil {
			return err
		}
	}
	return nil
}

// validateMapVersions requires that the additions are numbered from 1 without a gap, and that each list is in that order.
func validateMapVersions(cluster *topology.Cluster) (err error) {
	keysByVersion := map[uint32]string{}
	checkVersion := func(key string, version, previous uint32) {
		if version <= previous {
			err = cmp.Or(err, fmt.Errorf("%s.map_version=%d must be above %d", key, version, previous))
		} else if other, found := keysByVersion[version]; found {
			err = cmp.Or(err, fmt.Errorf("%s.map_version=%d duplicates %s.map_version", key, version, other))
		}
		keysByVersion[version] = key
	}
	if version := cluster.Sites[0].MapVersion; version != 0 {
		return fmt.Errorf("sites[0].map_version=%d must be absent, because the first site is an initial one", version)
	}
	for siteIndex, site := range cluster.Sites {
		key, previous := fmt.Sprintf("sites[%d]", siteIndex), cluster.Sites[max(siteIndex-1, 0)].MapVersion
		if site.MapVersion > 0 || previous > 0 {
			checkVersion(key, site.MapVersion, previous)
		}
		previous = site.MapVersion
		for index, added := range site.AddedShards {
			checkVersion(fmt.Sprintf("%s.added_shards[%d]", key, index), added.MapVersion, previous)
			previous = added.MapVersion
		}
	}
	if version := cluster.GetMapVersion(); err == nil && int64(version) != int64(len(keysByVersion)) {
		return fmt.Errorf("%s.map_version=%d exceeds the number of added sites and shards, which is %d", keysByVersion[version], version, len(keysByVersion))
	}
	return err
}

func checkAddedShardsSuccessor(siteKey string, previous, next *topology.Site) error {
	previousEntries, nextEntries := formatAddedShards(previous), formatAddedShards(next)
	err := requireNoFewer(siteKey+".added_shards", len(previousEntries), len(nextEntries))
	for index := 0; err == nil && index < len(previousEntries); index++ {
		key := fmt.Sprintf("%s.added_shards[%d]", siteKey, index)
		err = cmp.Or(
			requireUnchanged(key+".map_version", int64(previousEntries[index].MapVersion), int64(nextEntries[index].MapVersion)),
			requireUnchanged(key+".replicas", strings.Join(previousEntries[index].Replicas, ","), strings.Join(nextEntries[index].Replicas, ",")),
		)
	}
	return err
}

func requireNoFewer(key string, previousCount, nextCount int) error {
	if nextCount < previousCount {
		return fmt.Errorf("%s shrank from %d to %d entries", key, previousCount, nextCount)
	}
	return nil
}
