package allocator

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const linkedPool = "pool"

// linkedShards runs the allocators of two sites with two shards each, in steps of 1 ms.
type linkedShards struct {
	t           *testing.T
	cluster     *topology.Cluster
	now         Time
	shards      []*linkedShard
	deliveries  map[time.Duration][]*protocol.Envelope
	callCount   uint64
	codes       map[uint64]protocol.Code
	replayCount int
	// lastPool is the pool that the last response named.
	lastPool string
}

// linkedShard is its allocator's Log, which commits in the next step, and Network.
type linkedShard struct {
	singleShard
	linked         *linkedShards
	id             topology.ShardID
	committedCount uint64
	sendDelay      time.Duration
	isStopped      bool
}

func (shard *linkedShard) IsSuspected(peer topology.ShardID) bool {
	return shard.linked.getShard(peer).isStopped
}
func (shard *linkedShard) IsReachable(peer topology.ShardID) bool  { return !shard.IsSuspected(peer) }
func (shard *linkedShard) HasResponded(peer topology.ShardID) bool { return !shard.IsSuspected(peer) }

func (shard *linkedShard) GetShard() topology.ShardID { return shard.id }
func (shard *linkedShard) GetCommittedCount() uint64  { return shard.committedCount }

func (shard *linkedShard) Respond(_ topology.ShardID, caller Caller, response *protocol.Response) {
	shard.linked.codes[caller.CallID] = response.Code
	shard.linked.lastPool = response.Grant.Pool
	if response.Replayed {
		shard.linked.replayCount++
	}
}

func (shard *linkedShard) SendEnvelope(envelope *protocol.Envelope) {
	arrivesAt := shard.linked.now.Monotonic + time.Millisecond + shard.sendDelay
	if envelope.To.GetSiteIndex() != shard.id.GetSiteIndex() {
		arrivesAt += 40 * time.Millisecond
	}
	shard.linked.deliveries[arrivesAt] = append(shard.linked.deliveries[arrivesAt], envelope)
}

func (shard *linkedShard) execute(operation protocol.Operation, id string, quantity int64) (callID uint64) {
	return shard.executeRequest(protocol.Request{Operation: operation, ID: id, Pool: linkedPool, Quantity: quantity})
}

func (shard *linkedShard) executeRequest(request protocol.Request) (callID uint64) {
	shard.linked.callCount++
	shard.allocator.Execute(shard.linked.now, Caller{CallID: shard.linked.callCount}, &request)
	return shard.linked.callCount
}

func (shard *linkedShard) requestUnits(quantity int64) (callID uint64) {
	return shard.execute(protocol.OperationGrant, fmt.Sprint("id-", shard.linked.callCount), quantity)
}

func newLinkedShards(t *testing.T) *linkedShards {
	linked := &linkedShards{
		t: t, deliveries: map[time.Duration][]*protocol.Envelope{}, codes: map[uint64]protocol.Code{},
		cluster: &topology.Cluster{ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 2}, {Name: "iad", ShardCount: 2}}},
	}
	for index := range 4 {
		shard := &linkedShard{singleShard: makeEmptyShard(t), linked: linked, id: topology.MakeShardID(index/2, index%2)}
		shard.term = 1
		shard.startAllocator(linked.cluster, shard)
		linked.shards = append(linked.shards, shard)
	}
	linked.runFor(2 * timing.LeaseDuration)
	return linked
}

func (linked *linkedShards) runFor(duration time.Duration) {
	for range duration.Milliseconds() {
		linked.now.Monotonic += time.Millisecond
		for _, envelope := range linked.deliveries[linked.now.Monotonic] {
			if shard := linked.getShard(envelope.To); !shard.isStopped {
				shard.allocator.Receive(linked.now, envelope)
			}
		}
		for _, shard := range linked.shards {
			if shard.isStopped {
				continue
			}
			shard.committedCount = shard.batchCount
			if err := shard.allocator.Advance(linked.now); err != nil {
				linked.t.Fatal(err)
			}
		}
	}
}

func (linked *linkedShards) getShard(id topology.ShardID) *linkedShard {
	return linked.shards[2*id.GetSiteIndex()+id.GetIndex()]
}

func (linked *linkedShards) getRoles() (origin, member, remoteBroker *linkedShard) {
	id := linked.cluster.GetOrigin(linkedPool)
	return linked.getShard(id), linked.getShard(topology.MakeShardID(id.GetSiteIndex(), 1-id.GetIndex())),
		linked.getShard(linked.cluster.GetBroker(linkedPool, 1-id.GetSiteIndex()))
}

func TestLeaseRequestBeforeCreationKeepsLaterLeasesOutstanding(t *testing.T) {
	linked := newLinkedShards(t)
	origin, _, remoteBroker := linked.getRoles()
	remoteBroker.requestUnits(1000) // An oversized request asks for a lease, but not for units.
	for index := range 200 {        // The lease request must find an uncommitted batch.
		origin.execute(protocol.OperationCancel, fmt.Sprint("cancel-", index), 0)
		linked.runFor(time.Millisecond)
	}
	origin.execute(protocol.OperationCreatePool, "", 1)
	origin.execute(protocol.OperationGrant, "order", 1)
	for range 15 {
		linked.runFor(timing.LeaseDuration / 15)
		remoteBroker.requestUnits(2)
	}
	releaseID := origin.execute(protocol.OperationRelease, "order", 0)
	for stepCount := 0; linked.codes[releaseID] != protocol.CodeOK && stepCount < 5000; stepCount++ {
		linked.runFor(time.Millisecond)
	}
	grantID := remoteBroker.requestUnits(1)
	if linked.runFor(time.Second); linked.codes[grantID] != protocol.CodeOK {
		t.Errorf("code=%v for a grant after a release with code=%v, expected a grant", linked.codes[grantID], linked.codes[releaseID])
	}
}

func TestInvalidationEndsDespiteSlowAcks(t *testing.T) {
	for ackDelay := 100 * time.Millisecond; ackDelay <= 600*time.Millisecond; ackDelay += 50 * time.Millisecond {
		linked := newLinkedShards(t)
		origin, member, remoteBroker := linked.getRoles()
		origin.execute(protocol.OperationCreatePool, "", 1)
		origin.execute(protocol.OperationGrant, "order", 1)
		sendRefusedRequests := func(duration time.Duration) {
			for range duration / (4 * time.Millisecond) {
				origin.requestUnits(2)
				member.requestUnits(2)
				remoteBroker.requestUnits(2)
				linked.runFor(4 * time.Millisecond)
			}
		}
		sendRefusedRequests(2 * time.Second)
		member.sendDelay = ackDelay
		releaseID := origin.execute(protocol.OperationRelease, "order", 0)
		var latency time.Duration
		for ; linked.codes[releaseID] != protocol.CodeOK && latency < time.Minute; latency += 4 * time.Millisecond {
			sendRefusedRequests(4 * time.Millisecond)
		}
		if latency > timing.LeaseDuration {
			t.Errorf("the release has latency=%v with ackDelay=%v, expected at most %v", latency, ackDelay, timing.LeaseDuration)
		}
	}
}
