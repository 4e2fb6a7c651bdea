package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

const (
	ownTerm = 5
	// start is long after the election.
	start = time.Minute
)

var (
	origin, thirdBroker = escrowtest.GetShardID(0, 0), escrowtest.GetShardID(2, 0)
	broker, member      = escrowtest.GetShardID(1, 0), escrowtest.GetShardID(1, 1)
)

// fixture is a shard outside the origin's site, with a committed count of 10.
type fixture struct {
	*Pool
	t     *testing.T
	shard *escrowtest.Shard
}

func newFixture(t *testing.T, id topology.ShardID) *fixture {
	created := &fixture{t: t, shard: escrowtest.NewShard(id, 10)}
	created.shard.AddCount(origin, 10)
	created.startTerm(0, ownTerm)
	return created
}

func (fixture *fixture) startTerm(now time.Duration, term uint64) {
	shard := fixture.shard
	fixture.Pool = NewPool(NewLeader(now, shard.Cluster, shard, shard.ID, term), escrowtest.PoolName, shard.Account)
	shard.Commit(now)
}

// grantLease responds to a request that has just arrived.
func (fixture *fixture) grantLease(now time.Duration, to topology.ShardID, term uint64, maxCount int64) protocol.LeaseGrant {
	fixture.Grant(now, Request{Shard: to, Term: term, ReceivedAt: now}, GrantOptions{MaxCount: maxCount})
	return fixture.shard.TakeGrants(to)[0]
}

// makeOriginGrant returns a response to a request of time start, which leaves no unit beside the fixture's count.
func makeOriginGrant(version uint64) protocol.LeaseGrant {
	return protocol.LeaseGrant{HolderTerm: ownTerm, Version: version, Floor: protocol.Floor{Count: -10, HasOrigin: true}, RequestedAt: start, Duration: timing.LeaseDuration}
}

func (fixture *fixture) expectMinCount(now time.Duration, expected int64) {
	fixture.t.Helper()
	fixture.Advance(now)
	if actual := fixture.GetMinCount(now); actual != expected {
		fixture.t.Fatalf("minCount=%d at now=%v, expected %d", actual, now, expected)
	}
}

func (fixture *fixture) expectMaxUnallocated(now, since time.Duration, expected int64) {
	fixture.t.Helper()
	if actual := fixture.GetMaxUnallocated(now, since); actual != expected {
		fixture.t.Fatalf("maxUnallocated=%d at now=%v and since=%v, expected %d", actual, now, since, expected)
	}
}

func (fixture *fixture) expectAckedVersions(now time.Duration, to topology.ShardID, expected ...uint64) {
	fixture.t.Helper()
	fixture.Advance(now)
	var actual []uint64
	sent, _ := fixture.shard.TakeMessages(to)
	for _, ack := range sent.LeaseAcks {
		actual = append(actual, ack.Version)
	}
	if !slices.Equal(actual, expected) {
		fixture.t.Fatalf("ackedVersions=%v at now=%v, expected %v", actual, now, expected)
	}
}
