package poolview

import (
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxAuditRounds bounds the repeated reads of shards that sent rights during an audit.
const maxAuditRounds = 4

// Audit is the conservation equation of one pool, read from every shard without a cache.
type Audit struct {
	// Totals sums the shards that answered. Unless Complete is set, Totals.Limit is the last known limit.
	Totals   protocol.PoolCounters
	InFlight int64
	Complete bool
	// Balanced is set if the audit is complete, free + in flight + allocated = limit with no negative
	// term, each shard's counters are valid, and no shard has received more than its peer sent.
	Balanced bool
	Shards   []ShardAudit
}

// ShardAudit is one shard's part of an Audit.
type ShardAudit struct {
	Shard     topology.ShardID
	Reachable bool
	Counters  protocol.PoolCounters
}

// AuditPool reads a pool, deleted or not, from every shard. The code is CodeOK, CodePoolNotFound,
// or CodeHomeUnreachable if the origin is unreachable and no other shard has a record of the pool.
func (view *View) AuditPool(pool string) (Audit, protocol.Code) {
	cluster := view.backend.GetCluster()
	allShards := cluster.ListShards()
	parts := make(map[topology.ShardID]ShardAudit, len(allShards))
	var audit Audit
	// A sender that was read before a transfer and a receiver that was read after it show the same
	// units twice. Reading such senders again converges on a consistent cut.
	staleShards := allShards
	for round := 0; round < maxAuditRounds && len(staleShards) > 0; round++ {
		requests := makeRequests(protocol.OperationReadPools, staleShards, protocol.Query{Pools: []string{pool}, IncludeLinks: true})
		for index, response := range executeWithin(view.backend, remoteTimeout, requests...) {
			part := ShardAudit{Shard: staleShards[index], Reachable: response.Code == protocol.CodeOK}
			if part.Reachable && len(response.Report.Pools) > 0 {
				part.Counters = response.Report.Pools[0]
			}
			parts[part.Shard] = part
		}
		audit.InFlight, staleShards = sumLinks(parts)
	}

	audit.Complete, audit.Balanced = true, len(staleShards) == 0
	origin := parts[cluster.GetOrigin(pool)]
	for _, shard := range allShards {
		part := parts[shard]
		audit.Shards = append(audit.Shards, part)
		audit.Totals = addCounters(audit.Totals, part.Counters)
		audit.Complete = audit.Complete && part.Reachable
		// A shard that accepts handoffs can have a negative Allocated. spec/handoff.md bounds only its
		// count, and only outside the origin.
		isCountValid := shard == origin.Shard || part.Counters.Allocated >= part.Counters.Limit+part.Counters.Burned
		audit.Balanced = audit.Balanced && part.Counters.Free >= 0 && isCountValid
	}
	audit.Totals.Limit = getLimit(&audit.Totals, audit.Complete)
	audit.Balanced = audit.Balanced && audit.Complete && audit.Totals.Allocated >= 0 &&
		audit.Totals.Free+audit.InFlight+audit.Totals.Allocated == audit.Totals.Limit
	switch {
	case origin.Reachable && origin.Counters.Pool == "":
		return Audit{}, protocol.CodePoolNotFound
	case audit.Totals.Pool == "":
		return Audit{}, protocol.CodeHomeUnreachable
	}
	return audit, protocol.CodeOK
}

// sumLinks returns the units in flight between reachable shards, and the shards whose report shows
// less sent than a peer has received.
func sumLinks(parts map[topology.ShardID]ShardAudit) (inFlight int64, staleSenders []topology.ShardID) {
	type direction struct{ sender, receiver topology.ShardID }
	// The totals wrap around, so only the difference is converted to a signed number.
	differences := map[direction]uint64{}
	for shard, part := range parts {
		for _, link := range part.Counters.Links {
			if parts[link.Peer].Reachable {
				differences[direction{shard, link.Peer}] += link.Sent
				differences[direction{link.Peer, shard}] -= link.Received
			}
		}
	}
	senders := map[topology.ShardID]bool{}
	for link, difference := range differences {
		inFlight += int64(difference)
		if int64(difference) < 0 {
			senders[link.sender] = true
		}
	}
	return inFlight, slices.Sorted(maps.Keys(senders))
}
