// Package rebalance decides between which shards rights move, and how many. Its functions only compute: no guarantee but
// progress depends on them.
package rebalance

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxBrokerCandidates bounds the probes that one broker's failure causes in its site.
const maxBrokerCandidates = 8

// SelectSubstitute returns broker or, while that is unreachable, the first reachable fallback broker of its site. In the site
// of ownShard the last resort is ownShard. Shards may disagree about the result for a while.
func SelectSubstitute(cluster *topology.Cluster, detector protocol.FailureDetector, ownShard, broker topology.ShardID) topology.ShardID {
	if !detector.IsSuspected(broker) {
		return broker
	}
	// Probing every candidate at once finds a fallback broker in one timeout, however many have failed.
	candidates := listCandidates(cluster, detector, broker)
	for _, candidate := range candidates {
		detector.ProbeShard(candidate)
	}
	// The probes of suspected fallback brokers began after the broker's, so a request cannot wait for their end too.
	if !detector.IsReachable(broker) {
		isUnsuspected := func(shard topology.ShardID) bool { return detector.IsReachable(shard) && !detector.IsSuspected(shard) }
		if index := slices.IndexFunc(candidates, isUnsuspected); index >= 0 {
			return candidates[index]
		}
	}
	if index := slices.IndexFunc(candidates, detector.IsReachable); index >= 0 {
		return candidates[index]
	}
	if broker.GetSiteIndex() == ownShard.GetSiteIndex() {
		return ownShard
	}
	return broker
}

// listCandidates returns a broker and its fallback brokers, in order of preference.
func listCandidates(cluster *topology.Cluster, detector protocol.FailureDetector, broker topology.ShardID) []topology.ShardID {
	candidates := make([]topology.ShardID, 0, maxBrokerCandidates+1)
	for rank := range min(maxBrokerCandidates, cluster.Sites[broker.GetSiteIndex()].ShardCount) {
		candidates = append(candidates, cluster.GetRankedShard(broker, rank))
	}
	if serving, found := detector.FindServingShard(broker.GetSiteIndex()); found {
		candidates = append(candidates, serving)
	}
	return candidates
}
