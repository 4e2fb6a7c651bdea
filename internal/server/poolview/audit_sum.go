package poolview

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxAuditRounds bounds the repeated reads of sources that sent rights during an audit.
const maxAuditRounds = 4

// auditSources is the shards of a site, or the sites of the cluster. It keeps each source's latest part of each pool.
type auditSources interface {
	// readParts reads the pools at poolIndexes[i] from source i.
	readParts(poolIndexes [][]int)
	addParts(builder *sumBuilder, poolIndex int)
	findSource(shard topology.ShardID) (sourceIndex int, found bool)
}

// sumConsistentCut returns one sum per pool. A sender that was read before a transfer and a receiver that was read
// after it show the same units twice. Reading only such senders again converges on a consistent cut.
func sumConsistentCut(sources auditSources, sourceCount, poolCount int) []protocol.AuditSum {
	sums, stalePools := make([]protocol.AuditSum, poolCount), make([]int, poolCount)
	for index := range stalePools {
		stalePools[index] = index
	}
	pending := slices.Repeat([][]int{stalePools}, sourceCount)
	builder := sumBuilder{balances: map[linkDirection]int64{}}
	for round := 0; round < maxAuditRounds && len(stalePools) > 0; round++ {
		sources.readParts(pending)
		pending = make([][]int, sourceCount)
		stalePools = slices.DeleteFunc(stalePools, func(poolIndex int) bool {
			sources.addParts(&builder, poolIndex)
			sums[poolIndex] = builder.takeSum()
			senders := listStaleSenders(sources, sums[poolIndex].Links)
			for _, sender := range senders {
				pending[sender] = append(pending[sender], poolIndex)
			}
			return len(senders) == 0
		})
	}
	return sums
}

// listStaleSenders returns the sources that show less sent than another source has received.
func listStaleSenders(sources auditSources, links []protocol.LinkBalance) (senders []int) {
	for _, link := range links {
		sender, hasSender := sources.findSource(link.Sender)
		receiver, hasReceiver := sources.findSource(link.Receiver)
		if hasSender && hasReceiver && sender != receiver && isOvercredited(link) && !slices.Contains(senders, sender) {
			senders = append(senders, sender)
		}
	}
	return senders
}

func selectPools(pools []string, indexes []int) []string {
	selected := make([]string, len(indexes))
	for position, index := range indexes {
		selected[position] = pools[index]
	}
	return selected
}

type linkDirection struct{ sender, receiver topology.ShardID }

// sumBuilder adds the parts of one pool. The two ends of a settled link cancel, so a sum stays small.
type sumBuilder struct {
	sum      protocol.AuditSum
	balances map[linkDirection]int64
}

func (builder *sumBuilder) addShard(shard topology.ShardID, counters *protocol.PoolCounters, isOrigin bool) {
	builder.addSum(&protocol.AuditSum{Totals: *counters, HasOrigin: isOrigin, HasInvalidShard: !isShardValid(counters, isOrigin)})
	for _, link := range counters.Links {
		builder.balances[linkDirection{shard, link.Peer}] += int64(link.Sent)
		builder.balances[linkDirection{link.Peer, shard}] -= int64(link.Received)
	}
}

func (builder *sumBuilder) addSum(part *protocol.AuditSum) {
	sum := &builder.sum
	sum.Totals = addCounters(sum.Totals, part.Totals)
	sum.HasOrigin = sum.HasOrigin || part.HasOrigin
	sum.HasInvalidShard = sum.HasInvalidShard || part.HasInvalidShard
	sum.Shards = append(sum.Shards, part.Shards...)
	sum.UnreachableShards = append(sum.UnreachableShards, part.UnreachableShards...)
	for _, link := range part.Links {
		builder.balances[linkDirection{link.Sender, link.Receiver}] += link.Units
	}
}

// takeSum resets the builder. It drops the links of unreachable shards, of which only one end is known.
func (builder *sumBuilder) takeSum() protocol.AuditSum {
	sum := builder.sum
	for link, units := range builder.balances {
		if units != 0 && !slices.Contains(sum.UnreachableShards, link.sender) && !slices.Contains(sum.UnreachableShards, link.receiver) {
			sum.Links = append(sum.Links, protocol.LinkBalance{Sender: link.sender, Receiver: link.receiver, Units: units})
		}
	}
	builder.sum = protocol.AuditSum{}
	clear(builder.balances)
	return sum
}
