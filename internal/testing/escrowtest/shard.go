// Package escrowtest provides the surroundings of one shard's leader, for direct tests of the escrow packages.
package escrowtest

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// PoolName is the only pool of a Shard.
const PoolName = "show"

// Shard has an empty store, a log that commits on demand, and peers that record their messages.
type Shard struct {
	ledger.Store
	Cluster *topology.Cluster
	ID      topology.ShardID
	Account *ledger.Pool
	// Suspected holds the peers that are suspected, but not yet unreachable.
	Suspected map[topology.ShardID]bool
	// LowSpacePeers holds the peers that have reported low disk space.
	LowSpacePeers map[topology.ShardID]bool
	// HasQueuedMessages keeps ConfirmDelivery from confirming any message.
	HasQueuedMessages bool
	// NeedsNewEntry is set from RequireNewEntry until Commit.
	NeedsNewEntry bool

	sent, durable  map[topology.ShardID]*protocol.Envelope
	committedBatch uint64
	confirmedAt    time.Duration
}

// NewCluster returns three sites of eight shards.
func NewCluster() *topology.Cluster {
	return &topology.Cluster{ReplicaCount: 3, Sites: []topology.Site{{Name: "fra", ShardCount: 8}, {Name: "iad", ShardCount: 8}, {Name: "sin", ShardCount: 8}}}
}

// GetShardID returns the shard of NewCluster at rank in the pool's order, siteOffset sites after the origin's.
func GetShardID(siteOffset, rank int) topology.ShardID {
	cluster := NewCluster()
	return cluster.GetPoolShard(PoolName, (cluster.GetOrigin(PoolName).GetSiteIndex()+siteOffset)%len(cluster.Sites), rank)
}

// NewShard returns a shard that has an account without units.
func NewShard(id topology.ShardID, createdLimit int64) *Shard {
	shard := &Shard{
		Cluster: NewCluster(), ID: id, Suspected: map[topology.ShardID]bool{}, confirmedAt: -time.Hour,
		sent: map[topology.ShardID]*protocol.Envelope{}, durable: map[topology.ShardID]*protocol.Envelope{},
	}
	empty, _ := ledger.Load(shard) // Only a row can be invalid.
	shard.Account = empty.AddPool(PoolName, createdLimit)
	return shard
}

// AddCount grants units that it first takes from a peer, or releases units if count is negative.
func (shard *Shard) AddCount(peer topology.ShardID, count int64) {
	if count < 0 {
		shard.Account.Release("", &ledger.Record{Pool: PoolName, Remaining: -count}, -count, protocol.EventReleased, "")
		return
	}
	link := shard.Account.OpenLink(peer)
	_, _ = link.Merge(link.GetRow().Received+uint64(count), 0) // Nothing was sent, so nothing can be lost.
	shard.Account.Grant("", &ledger.Record{Quantity: count})
}

// Commit commits all writes in a batch that was proposed at now, and discards the messages that waited for it.
func (shard *Shard) Commit(now time.Duration) {
	shard.committedBatch++
	shard.confirmedAt, shard.NeedsNewEntry = now, false
	clear(shard.durable)
}

// TakeMessages removes and returns the messages for a peer that left at once, and those that wait for a commit.
func (shard *Shard) TakeMessages(to topology.ShardID) (sent, durable *protocol.Envelope) {
	sent, durable = shard.GetEnvelope(to), shard.GetDurableEnvelope(to)
	delete(shard.sent, to)
	delete(shard.durable, to)
	return sent, durable
}

// TakeGrants removes the messages for a peer, and returns all its lease grants.
func (shard *Shard) TakeGrants(to topology.ShardID) []protocol.LeaseGrant {
	sent, durable := shard.TakeMessages(to)
	return append(sent.LeaseGrants, durable.LeaseGrants...)
}

func getEnvelope(envelopes map[topology.ShardID]*protocol.Envelope, to topology.ShardID) *protocol.Envelope {
	envelopes[to] = cmp.Or(envelopes[to], &protocol.Envelope{})
	return envelopes[to]
}

// GetEnvelope implements protocol.Peers.
func (shard *Shard) GetEnvelope(to topology.ShardID) *protocol.Envelope {
	return getEnvelope(shard.sent, to)
}

// GetDurableEnvelope implements protocol.Peers.
func (shard *Shard) GetDurableEnvelope(to topology.ShardID) *protocol.Envelope {
	return getEnvelope(shard.durable, to)
}

// IsReachable implements protocol.Peers.
func (*Shard) IsReachable(topology.ShardID) bool { return true }

// IsSuspected implements protocol.Peers.
func (shard *Shard) IsSuspected(peer topology.ShardID) bool { return shard.Suspected[peer] }

// HasResponded implements protocol.Peers.
func (shard *Shard) HasResponded(peer topology.ShardID) bool { return !shard.Suspected[peer] }

// IsSpaceLow implements protocol.FailureDetector.
func (shard *Shard) IsSpaceLow(peer topology.ShardID) bool { return shard.LowSpacePeers[peer] }

// GetLeaderTerm implements protocol.Peers.
func (*Shard) GetLeaderTerm(topology.ShardID) uint64 { return 1 }

// ConfirmDelivery implements protocol.Peers.
func (shard *Shard) ConfirmDelivery(topology.ShardID, time.Duration) bool {
	return !shard.HasQueuedMessages
}

// ProbeShard implements protocol.Peers.
func (*Shard) ProbeShard(topology.ShardID) {}

// FindServingShard implements protocol.Peers.
func (*Shard) FindServingShard(int) (topology.ShardID, bool) { return 0, false }

// RequireNewEntry implements lease.Log.
func (shard *Shard) RequireNewEntry() { shard.NeedsNewEntry = true }

// GetWriteBatch implements lease.Log. A batch is always open.
func (shard *Shard) GetWriteBatch() uint64 { return shard.committedBatch + 1 }

// GetCommittedBatch implements lease.Log.
func (shard *Shard) GetCommittedBatch() uint64 { return shard.committedBatch }

// GetConfirmationTime implements lease.Log.
func (shard *Shard) GetConfirmationTime() time.Duration { return shard.confirmedAt }

// GetRows implements ledger.Store.
func (*Shard) GetRows() *rowtable.Table { return rowtable.New(ledger.RankRow) }

// PutRecord implements ledger.Store.
func (*Shard) PutRecord(string, []byte) {}
