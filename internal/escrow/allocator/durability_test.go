package allocator

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/lease"
)

// brokerShard is a broker that is not the pool's origin. It keeps its rows across terms, and the test
// sends the origin's messages.
type brokerShard struct {
	singleShard
	cluster *topology.Cluster
	origin  topology.ShardID
	// While isQuorumLost is set, proposed batches do not commit.
	isQuorumLost   bool
	committedCount uint64
	sentLeaseCount int
	lastHandoff    protocol.Handoff
}

func newBrokerShard(t *testing.T, freeUnits uint64) *brokerShard {
	cluster := &topology.Cluster{ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 1}, {Name: "iad", ShardCount: 1}}}
	shard := &brokerShard{
		singleShard: makeEmptyShard(t),
		cluster:     cluster, origin: cluster.GetOrigin(testPool),
	}
	shard.startTerm(1)
	identity := shard.allocator.ledger.GetIdentity()
	identity.IsRegistered = true
	shard.allocator.ledger.SetIdentity(identity)
	shard.receiveFromOrigin(protocol.Envelope{Transfers: []protocol.Transfer{{Pool: testPool, CreatedLimit: int64(freeUnits), Sent: freeUnits}}})
	return shard
}

func (shard *brokerShard) GetShard() topology.ShardID {
	return topology.MakeShardID(1-shard.origin.GetSiteIndex(), 0)
}
func (shard *brokerShard) GetTerm() uint64 { return shard.term }

func (shard *brokerShard) GetCommittedCount() uint64 {
	if !shard.isQuorumLost {
		shard.committedCount = shard.GetProposedCount()
	}
	return shard.committedCount
}

func (shard *brokerShard) SendEnvelope(envelope *protocol.Envelope) {
	shard.sentLeaseCount += len(envelope.LeaseGrants)
	if count := len(envelope.Handoffs); count > 0 {
		shard.lastHandoff = envelope.Handoffs[count-1]
	}
}

func (shard *brokerShard) startTerm(term uint64) {
	shard.term = term
	shard.startAllocator(shard.cluster, shard)
	shard.runIterations(1)
}

func (shard *brokerShard) runFor(duration time.Duration) {
	shard.runIterations(int(duration.Milliseconds()))
}

func (shard *brokerShard) receiveFromOrigin(envelope protocol.Envelope) {
	envelope.From, envelope.To, envelope.Term, envelope.Incarnation = shard.origin, shard.GetShard(), 1, 1
	shard.allocator.Receive(shard.now, &envelope)
	shard.runIterations(1)
}

func (shard *brokerShard) receiveLeaseRequest() {
	shard.receiveFromOrigin(protocol.Envelope{
		LeaseRequests: []protocol.LeaseRequest{{Pool: testPool, RequestedAt: shard.now.Monotonic}},
	})
}

func (shard *brokerShard) expectCount(expected int64) {
	shard.t.Helper()
	if count := shard.allocator.ledger.GetPool(testPool).GetCount(); count != expected {
		shard.t.Fatalf("count=%d at now=%v, expected %d", count, shard.now.Monotonic, expected)
	}
}

// A renewal changes no row, so only a new entry can show that the leader has not been deposed.
func TestLeaderWithoutQuorumRenewsNoLease(t *testing.T) {
	shard := newBrokerShard(t, 1)
	shard.receiveLeaseRequest()
	shard.isQuorumLost = true
	shard.runFor(lease.ConfirmationDuration)
	shard.receiveLeaseRequest()
	if shard.runFor(timing.LeaseDuration / 2); shard.sentLeaseCount != 1 {
		t.Fatalf("sentLeaseCount=%d without a quorum, expected 1", shard.sentLeaseCount)
	}
	shard.isQuorumLost = false
	if shard.runIterations(1); shard.sentLeaseCount != 2 {
		t.Errorf("sentLeaseCount=%d after the commit, expected 2", shard.sentLeaseCount)
	}
}

func TestLeaseBlocksReleasesAcrossTwoFailovers(t *testing.T) {
	shard := newBrokerShard(t, 1)
	shard.grantUnits("order", 1)
	shard.receiveLeaseRequest()
	if shard.runIterations(1); shard.sentLeaseCount != 1 {
		t.Fatalf("sentLeaseCount=%d, expected 1", shard.sentLeaseCount)
	}
	shard.startTerm(3)
	shard.runFor(timing.LeaseDuration / 10)
	shard.startTerm(4)
	shard.execute(protocol.Request{Operation: protocol.OperationRelease, ID: "order"})
	shard.runFor(timing.LeaseDuration * 8 / 10)
	shard.expectCount(1)
	shard.runFor(timing.LeaseDuration)
	shard.expectCount(0)
}

func TestDuplicateHandoffGetsTheSavedDecision(t *testing.T) {
	const rejectedID, appliedID = 1, 2
	shard := newBrokerShard(t, 3)
	expectDecision := func(id uint64, expected protocol.HandoffKind) {
		t.Helper()
		shard.receiveFromOrigin(protocol.Envelope{Handoffs: []protocol.Handoff{{Pool: testPool, Kind: protocol.HandoffRequest, ID: id, Units: 1}}})
		if response := shard.lastHandoff; response.ID != id || response.Kind != expected {
			t.Fatalf("response=%+v, expected id=%d and kind=%d", response, id, expected)
		}
	}
	expectDecision(rejectedID, protocol.HandoffRejected) // A count of 0 cannot be decremented.
	shard.grantUnits("order", 3)
	expectDecision(appliedID, protocol.HandoffApplied)

	shard.startTerm(2)
	expectDecision(rejectedID, protocol.HandoffRejected)
	expectDecision(appliedID, protocol.HandoffApplied)
	shard.expectCount(2)
}

// The evidence of a halt can be a later leader's work, until a commit shows that there is none.
func TestHaltIsReportedOnlyAfterItsCommit(t *testing.T) {
	for name, evidence := range map[string]protocol.Envelope{
		"transfer": {Transfers: []protocol.Transfer{{Pool: testPool, CreatedLimit: 1, Sent: 1, Received: 1}}},
		"pin":      {RecordedIncarnation: 2},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newBrokerShard(t, 1)
			allocator := shard.allocator
			shard.isQuorumLost = true
			shard.receiveFromOrigin(evidence)
			if shard.runFor(time.Second); allocator.IsServing() || allocator.IsHalted() || strings.Contains(allocator.GetProblem(), "halted") {
				t.Errorf("isServing=%t isHalted=%t problem=%q before the commit", allocator.IsServing(), allocator.IsHalted(), allocator.GetProblem())
			}
			shard.isQuorumLost = false
			if shard.runIterations(1); allocator.IsServing() || !allocator.IsHalted() || !strings.HasPrefix(allocator.GetProblem(), "halted") {
				t.Errorf("isServing=%t isHalted=%t problem=%q after the commit", allocator.IsServing(), allocator.IsHalted(), allocator.GetProblem())
			}
		})
	}
}
