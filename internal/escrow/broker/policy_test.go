package broker

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// stub is an empty store, reachable peers that share one envelope, and no leases.
type stub struct {
	ledger.Store
	protocol.FailureDetector
	sent protocol.Envelope
}

func (*stub) GetRows() *rowtable.Table                                    { return rowtable.New(ledger.RankRow) }
func (stub *stub) GetEnvelope(topology.ShardID) *protocol.Envelope        { return &stub.sent }
func (stub *stub) GetDurableEnvelope(topology.ShardID) *protocol.Envelope { return &stub.sent }
func (*stub) IsReachable(topology.ShardID) bool                           { return true }
func (*stub) IsSuspected(topology.ShardID) bool                           { return false }
func (*stub) GetMaxUnallocated(time.Duration) int64                       { return protocol.MaxUnits }
func (*stub) IsMemberEmpty(time.Duration, topology.ShardID) bool          { return false }

func TestRefillsOfRecalledUnitsAreNotReportedAsDemand(t *testing.T) {
	const poolName, refillUnits, maxRate = "show", 10, 100
	cluster := &topology.Cluster{ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 2}, {Name: "iad", ShardCount: 1}}}
	peers, broker := &stub{}, cluster.GetBroker(poolName, 0)
	member := topology.MakeShardID(0, 1-broker.GetIndex())
	loaded, err := ledger.Load(peers)
	if err != nil {
		t.Fatal(err)
	}
	pool := NewPool(&Tree{Cluster: cluster, Shard: broker, Peers: peers, Counters: &protocol.Counters{}}, poolName, loaded.AddPool(poolName, 10_000))
	receiveTransfer := func(now time.Duration, from topology.ShardID, sent uint64) {
		if _, err := pool.HandleTransfer(now, from, &protocol.Transfer{Sent: sent}); err != nil {
			t.Fatal(err)
		}
	}
	receiveTransfer(0, cluster.GetBroker(poolName, 1), 100)
	for now := time.Duration(0); now < time.Second; now += 10 * time.Millisecond {
		refilledUnits := pool.Account.GetTotals(member).Sent
		receiveTransfer(now, member, refilledUnits)
		pool.HandleDemand(now, member, &protocol.Demand{Direction: protocol.DirectionUp, Prefetch: refillUnits, Received: refilledUnits})
		pool.Advance(now, Need{}, peers)
	}
	refilledUnits, rate := pool.Account.GetTotals(member).Sent, peers.sent.Demands[len(peers.sent.Demands)-1].Rate
	if refilledUnits < 100*refillUnits || rate > maxRate {
		t.Errorf("refilledUnits=%d and rate=%.0f, expected at least %d and at most %d", refilledUnits, rate, 100*refillUnits, maxRate)
	}
}

func TestFirstCreditIsNotSpreadWhileARequestNeedsIt(t *testing.T) {
	const poolName, creditedUnits = "show", 1000
	cluster := &topology.Cluster{ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 2}, {Name: "iad", ShardCount: 2}}}
	peers, origin := &stub{}, cluster.GetOrigin(poolName)
	loaded, err := ledger.Load(peers)
	if err != nil {
		t.Fatal(err)
	}
	tree := &Tree{Cluster: cluster, Shard: cluster.GetBroker(poolName, 1-origin.GetSiteIndex()), Peers: peers, Counters: &protocol.Counters{}}
	pool := NewPool(tree, poolName, loaded.AddPool(poolName, 10_000))
	pool.Advance(0, Need{Units: creditedUnits + 1, Minimum: creditedUnits + 1}, peers)
	if _, err := pool.HandleTransfer(0, origin, &protocol.Transfer{Sent: creditedUnits}); err != nil || pool.Account.GetFree() != creditedUnits {
		t.Errorf("freeUnits=%d err=%v, expected %d", pool.Account.GetFree(), err, creditedUnits)
	}
}
