package lease

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const (
	poolName = "show"
	// ownTerm is the term of the leader under test, and peerTerm that of every other leader.
	ownTerm, peerTerm = 5, 9
)

var (
	testCluster = &topology.Cluster{ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 2}, {Name: "iad", ShardCount: 2}}}

	localBroker, remoteBroker = testCluster.GetBroker(poolName, 0), testCluster.GetBroker(poolName, 1)
	localMember, remoteMember = topology.MakeShardID(0, 1-localBroker.GetIndex()), topology.MakeShardID(1, 1-remoteBroker.GetIndex())
)

// fixture is one leader's Pool, elected at time 0. It is also the Pool's Peers, and records what is sent.
type fixture struct {
	*Pool
	t      *testing.T
	sent   map[topology.ShardID]*protocol.Envelope
	isDown map[topology.ShardID]bool
}

func newFixture(t *testing.T, shard topology.ShardID, account *ledger.Pool) *fixture {
	f := &fixture{t: t, sent: map[topology.ShardID]*protocol.Envelope{}, isDown: map[topology.ShardID]bool{}}
	f.Pool = NewPool(NewLeader(0, &broker.Tree{Cluster: testCluster, Shard: shard, Peers: f}, ownTerm), poolName, account)
	return f
}

func (f *fixture) GetEnvelope(to topology.ShardID) *protocol.Envelope {
	if f.sent[to] == nil {
		f.sent[to] = &protocol.Envelope{}
	}
	return f.sent[to]
}

func (f *fixture) GetDurableEnvelope(to topology.ShardID) *protocol.Envelope {
	return f.GetEnvelope(to)
}

func (f *fixture) IsReachable(shard topology.ShardID) bool { return !f.isDown[shard] }
func (f *fixture) IsSuspected(shard topology.ShardID) bool { return f.isDown[shard] }
func (*fixture) ProbeShard(topology.ShardID)               {}

func (*fixture) FindServingShard(int) (topology.ShardID, bool) { return 0, false }

// requestBound makes the leader subscribe to its broker.
func (f *fixture) requestBound(now time.Duration) {
	f.RequestBound(now, 1)
	f.Advance(now)
}

func (f *fixture) receiveSubscription(now time.Duration, from topology.ShardID, level protocol.LeaseLevel) {
	f.HandleSubscription(now, from, peerTerm, &protocol.Subscription{Level: level, RequestedAt: now, Quantity: 1})
	f.Advance(now)
}

func (f *fixture) receiveLease(now time.Duration, from topology.ShardID, lease protocol.Promise) {
	f.HandlePromise(now, from, peerTerm, &lease)
	f.Advance(now)
}

func (f *fixture) receiveAck(now time.Duration, from topology.ShardID, grantorTerm uint64, lease protocol.Promise) {
	f.HandleAck(from, peerTerm, &protocol.LeaseAck{Level: lease.Level, GrantorTerm: grantorTerm, Version: lease.Version})
	f.Advance(now)
}

func (f *fixture) getLastLease(holder topology.ShardID) protocol.Promise {
	f.t.Helper()
	leases := f.GetEnvelope(holder).Promises
	if len(leases) == 0 {
		f.t.Fatalf("holder=%d was sent no lease", holder)
	}
	return leases[len(leases)-1]
}

func (f *fixture) expectSoldOut(now time.Duration, expected bool) {
	f.t.Helper()
	if bound := f.GetBound(now); bound.ProvesSoldOut(1) != expected {
		f.t.Fatalf("provesSoldOut=%t at now=%v with count=%d, expected %t", !expected, now, bound.Count, expected)
	}
}

// makeLease returns a response to a subscription sent at time 0. Its floor includes the origin's.
func makeLease(level protocol.LeaseLevel, version uint64, count int64) protocol.Promise {
	return protocol.Promise{
		Level: level, HolderTerm: ownTerm, Version: version, Duration: Duration,
		Floor: protocol.Floor{Count: count, HasOrigin: true, IsComplete: true},
	}
}
