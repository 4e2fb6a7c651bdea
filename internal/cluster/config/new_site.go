package config

import "github.com/escrowd/escrowd/internal/cluster/topology"

// MakeSite returns a new site without its nodes. By default every shard is a broker and further nodes are spares, so
// that hashed ids reach only shards that hold rights. See journal/own-ids.md.
func MakeSite(name string, nodeCount, maxBrokerCount int) topology.Site {
	site := topology.Site{Name: name, ShardCount: min(nodeCount, max(maxBrokerCount, DefaultMaxBrokerCount))}
	if maxBrokerCount < site.ShardCount {
		site.BrokerCount = maxBrokerCount
	}
	return site
}
