package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// MaxRecoveryCount follows from the bits that an event's position has for a recovery number.
const MaxRecoveryCount = 1<<12 - 1

// Recovery retires shards that may have lost commits, and gives each a new incarnation: see spec/settlement.md. Its
// number is its index in Cluster.Recoveries, plus 1.
type Recovery struct {
	// MapVersion is that of the cluster map at the time.
	MapVersion uint32
	// Shards is in ascending order.
	Shards []RecoveredShard
}

// RecoveredShard names the first voters of a new incarnation.
type RecoveredShard struct {
	Shard    ShardID
	Replicas []NodeID
}

// CountRecoveries returns the number of the last recovery, or 0.
func (cluster *Cluster) CountRecoveries() uint32 { return uint32(len(cluster.Recoveries)) }

func (cluster *Cluster) findLastRecovery(shard ShardID) (number uint32, replicas []NodeID) {
	for index, recovery := range slices.Backward(cluster.Recoveries) {
		if shardIndex, found := slices.BinarySearchFunc(recovery.Shards, shard, func(recovered RecoveredShard, shard ShardID) int {
			return cmp.Compare(recovered.Shard, shard)
		}); found {
			return uint32(index + 1), recovery.Shards[shardIndex].Replicas
		}
	}
	return 0, nil
}

// GetRecoveryNumber returns the number of the recovery that began the shard's current incarnation, or 0 for its first.
func (cluster *Cluster) GetRecoveryNumber(shard ShardID) uint32 {
	number, _ := cluster.findLastRecovery(shard)
	return number
}

// GetFoundingReplicas returns the first voters of the shard's current incarnation. The result must not be modified.
func (cluster *Cluster) GetFoundingReplicas(shard ShardID) []NodeID {
	if number, replicas := cluster.findLastRecovery(shard); number > 0 {
		return replicas
	}
	return cluster.GetInitialReplicas(shard)
}

// FormatIDPrefix returns the prefix of the ids that only the shard's current incarnation and its successors can decide.
func (cluster *Cluster) FormatIDPrefix(shard ShardID) string {
	if number := cluster.GetRecoveryNumber(shard); number > 0 {
		return fmt.Sprintf("@%s.%d:", cluster.FormatShard(shard), number)
	}
	return "@" + cluster.FormatShard(shard) + ":"
}

// AppendRecovery returns a copy of the layout with a recovery of shards. Their first voters are undrained nodes,
// preferably those for which isRunning holds, and then the initial ones.
func (cluster *Cluster) AppendRecovery(shards []ShardID, isRunning func(NodeID) bool) (*Cluster, error) {
	recovery := Recovery{MapVersion: cluster.GetMapVersion()}
	for _, shard := range slices.Compact(slices.Sorted(slices.Values(shards))) {
		ring := rangeRing(cluster.GetPreferredLeader(shard), len(cluster.Sites[shard.GetSiteIndex()].Nodes))
		candidates := slices.AppendSeq(slices.Clone(cluster.GetInitialReplicas(shard)), ring)
		candidates = slices.DeleteFunc(candidates, func(node NodeID) bool { return cluster.GetNode(node).Drained })
		running := slices.DeleteFunc(slices.Clone(candidates), func(node NodeID) bool { return !isRunning(node) })
		replicas := cluster.selectReplicas(slices.Values(append(running, candidates...)))
		if len(replicas) < cluster.ReplicaCount {
			return nil, fmt.Errorf("shard=%s needs undrained nodes on replicas=%d hosts, but its site has host_count=%d",
				cluster.FormatShard(shard), cluster.ReplicaCount, len(replicas))
		}
		recovery.Shards = append(recovery.Shards, RecoveredShard{Shard: shard, Replicas: replicas})
	}
	next := *cluster
	next.Recoveries = append(slices.Clip(cluster.Recoveries), recovery)
	return &next, nil
}

// HashRecoveries identifies the layout's recoveries. It is part of the disk format.
func (cluster *Cluster) HashRecoveries() uint64 {
	digest := xxhash.New()
	for index, recovery := range cluster.Recoveries {
		for _, recovered := range recovery.Shards {
			fmt.Fprintf(digest, "%d %d %d\n", index, recovered.Shard, recovered.Replicas)
		}
	}
	return digest.Sum64()
}
