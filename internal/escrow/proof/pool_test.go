package proof

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/release"
	"github.com/escrowd/escrowd/internal/escrow/retry"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

var (
	origin, thirdBroker = escrowtest.GetShardID(0, 0), escrowtest.GetShardID(2, 0)
	ownBroker, member   = escrowtest.GetShardID(1, 0), escrowtest.GetShardID(1, 1)
)

const ownCount = 10

// fixture is a shard outside the origin's site, whose count is the pool's whole limit.
type fixture struct {
	*Pool
	t     *testing.T
	shard *escrowtest.Shard
	now   time.Duration
	need  Need
}

func newFixture(t *testing.T, id topology.ShardID) *fixture {
	shard := escrowtest.NewShard(id, ownCount)
	shard.AddCount(origin, ownCount)
	prover := NewProver(&broker.Tree{Cluster: shard.Cluster, Shard: id, Peers: shard}, lease.NewLeader(0, shard.Cluster, shard, id, 1))
	return &fixture{Pool: NewPool(prover, escrowtest.PoolName, shard.Account), t: t, shard: shard, now: time.Minute}
}

// newSoldOutBroker returns a broker that has just received the other sites' floors.
func newSoldOutBroker(t *testing.T) *fixture {
	fixture := newFixture(t, ownBroker)
	fixture.PrepareBound(fixture.now)
	fixture.runFor(0)
	fixture.grantFloors()
	return fixture
}

func (fixture *fixture) runFor(duration time.Duration) {
	for endAt := fixture.now + duration; ; fixture.now += time.Millisecond {
		fixture.shard.Commit(fixture.now)
		fixture.Advance(fixture.now, fixture.need)
		if fixture.now >= endAt {
			return
		}
	}
}

// grantFloors responds to the requests to other sites, and returns their number.
func (fixture *fixture) grantFloors() (requestCount int) {
	for source, floor := range map[topology.ShardID]protocol.Floor{origin: {Count: -ownCount, HasOrigin: true}, thirdBroker: {}} {
		sent, _ := fixture.shard.TakeMessages(source)
		for _, request := range sent.LeaseRequests {
			grant := protocol.LeaseGrant{HolderTerm: 1, Version: uint64(fixture.now), Floor: floor, RequestedAt: request.RequestedAt, Duration: timing.LeaseDuration}
			fixture.HandleGrant(fixture.now, source, 1, &grant)
			requestCount++
		}
	}
	return requestCount
}

func (fixture *fixture) requestLease(from topology.ShardID, shortage protocol.Shortage) []protocol.LeaseGrant {
	fixture.HandleRequest(fixture.now, from, 1, &protocol.LeaseRequest{RequestedAt: fixture.now, Shortage: shortage})
	fixture.runFor(0)
	return fixture.shard.TakeGrants(from)
}

// expectCounts compares the counts of the grants to a holder, and returns the last version.
func (fixture *fixture) expectCounts(holder topology.ShardID, expected ...int64) (version uint64) {
	fixture.t.Helper()
	var actual []int64
	for _, grant := range fixture.shard.TakeGrants(holder) {
		actual, version = append(actual, grant.Floor.Count), grant.Version
	}
	if !slices.Equal(slices.Compact(actual), expected) {
		fixture.t.Fatalf("holder=%d got counts=%v, expected %v", holder, actual, expected)
	}
	return version
}

func (fixture *fixture) acknowledgeCount(holder topology.ShardID, expected int64) {
	fixture.t.Helper()
	fixture.HandleAck(fixture.now, holder, 1, &protocol.LeaseAck{GrantorTerm: 1, Version: fixture.expectCounts(holder, expected)})
	fixture.runFor(10 * time.Millisecond)
}

// startInvalidation needs a slack of 3 from both other sites and a busy member.
func startInvalidation(t *testing.T) *fixture {
	fixture := newSoldOutBroker(t)
	for _, holder := range []topology.ShardID{origin, thirdBroker, member} {
		fixture.requestLease(holder, protocol.Shortage{Rate: release.FrequentRequestRate})
	}
	fixture.need.Slack = 3
	fixture.runFor(10 * time.Millisecond)
	return fixture
}

func TestMembersAreInvalidatedAfterOtherSites(t *testing.T) {
	fixture := startInvalidation(t)
	fixture.acknowledgeCount(origin, ownCount-3)
	fixture.expectCounts(member)
	fixture.acknowledgeCount(thirdBroker, ownCount-3)
	if !fixture.ProvesSoldOut(fixture.now, fixture.now, 1) || fixture.GetMinCount(fixture.now) != ownCount {
		t.Fatalf("minCount=%d, expected no slack and refusals at the broker", fixture.GetMinCount(fixture.now))
	}
	if fixture.acknowledgeCount(member, -3); fixture.GetMinCount(fixture.now) != ownCount-3 {
		t.Errorf("minCount=%d, expected %d", fixture.GetMinCount(fixture.now), ownCount-3)
	}
}

func TestOtherSitesRefuseUntilAFailedHoldersLeaseExpires(t *testing.T) {
	fixture := startInvalidation(t)
	fixture.acknowledgeCount(origin, ownCount-3)
	fixture.runFor(timing.SiteRoundTrip + ackTimeout)
	fixture.expectCounts(origin, ownCount)
	fixture.requestLease(origin, protocol.Shortage{})
	fixture.runFor(timing.LeaseDuration - timing.SiteRoundTrip - ackTimeout)
	if fixture.acknowledgeCount(origin, ownCount-3); fixture.GetMinCount(fixture.now) != ownCount-3 {
		t.Errorf("minCount=%d, expected %d", fixture.GetMinCount(fixture.now), ownCount-3)
	}
}

func TestMembersHoldLeasesOnlyBeyondTheVisibleRate(t *testing.T) {
	fixture := newSoldOutBroker(t)
	const instantCount = 4
	for rank := 1; rank < 8; rank++ {
		grants := fixture.requestLease(escrowtest.GetShardID(1, rank), protocol.Shortage{Quantity: 1, Rate: minVisibleRate / instantCount})
		if len(grants) != 1 || (grants[0].Duration == 0) != (rank <= instantCount) {
			t.Errorf("rank=%d got grants=%+v, expected instant leases for the first %d", rank, grants, instantCount)
		}
	}
}

func TestMemberIsToldOfOneMatchingRelease(t *testing.T) {
	fixture := newSoldOutBroker(t)
	var need Need
	need.AddRequest(2, 0, true)
	need.AddRequest(4, 0, true)
	fixture.HandleRequest(fixture.now, member, 1, &protocol.LeaseRequest{Shortage: protocol.Shortage{Quantity: need.MaxQuantity, Sums: need.sums}})
	for _, step := range []struct {
		units    int64
		expected bool
	}{{3, false}, {70, false}, {6, true}, {2, false}} {
		if _, found := fixture.TakeWaitingMember(fixture.now, step.units); found != step.expected {
			t.Errorf("found=%v for units=%d", found, step.units)
		}
	}
	fixture.runFor(0)
	if grants := fixture.shard.TakeGrants(member); len(grants) != 1 || grants[0].RedirectedUnits != 6 {
		t.Errorf("grants=%+v, expected one with redirectedUnits=6", grants)
	}
}

func TestFloorsAreRenewedOnlyWhileRequestsKeepArriving(t *testing.T) {
	for _, requestCount := range []int{0, 20} {
		fixture, renewalCount := newSoldOutBroker(t), 0
		for index := range 40 {
			if index < requestCount {
				if fixture.RecordShortage(fixture.now, 1); !fixture.ProvesSoldOut(fixture.now, fixture.now, 1) {
					t.Fatalf("the request at index=%d found no bound", index)
				}
			}
			fixture.runFor(timing.RetryInterval)
			renewalCount += fixture.grantFloors()
		}
		if maxCount := 2 * requestCount; renewalCount > maxCount || !fixture.IsIdle() {
			t.Errorf("renewalCount=%d isIdle=%v after requestCount=%d, expected at most %d", renewalCount, fixture.IsIdle(), requestCount, maxCount)
		}
	}
}

func TestWaitingRequestsShareAMembersLeaseRequest(t *testing.T) {
	fixture := newFixture(t, member)
	for range 1000 {
		fixture.need.AddRequest(2, fixture.now, true)
		fixture.runFor(time.Millisecond)
	}
	if sent, _ := fixture.shard.TakeMessages(ownBroker); len(sent.LeaseRequests) != 4 {
		t.Errorf("requestCount=%d in 1s, expected one and three repeats", len(sent.LeaseRequests))
	}
}

func TestReportOfUnreachableShardsExpiresBeforeItsLease(t *testing.T) {
	for holder, grantors := range map[topology.ShardID][]topology.ShardID{member: {ownBroker}, ownBroker: {origin, thirdBroker}} {
		fixture := newFixture(t, holder)
		fixture.need.AddRequest(1, fixture.now, true)
		fixture.runFor(0)
		for _, grantor := range grantors {
			fixture.HandleGrant(fixture.now, grantor, 1, &protocol.LeaseGrant{
				HolderTerm: 1, Version: 1, RequestedAt: fixture.now, Duration: timing.LeaseDuration,
				Availability: protocol.Availability{IsComplete: true, HasUnreachable: true},
			})
		}
		for _, age := range []time.Duration{0, timing.LeaseDuration / 2} {
			if estimate := fixture.GetEstimate(fixture.now + age); estimate.IsComplete != (age == 0) {
				t.Errorf("holder=%d has estimate=%+v at age=%v, expected it to be complete only at first", holder, estimate, age)
			}
		}
	}
}

func TestRequestThatAwaitsTheFirstStableCountIsNotIdle(t *testing.T) {
	fixture := newFixture(t, ownBroker)
	fixture.HandleRequest(fixture.now, thirdBroker, 1, &protocol.LeaseRequest{RequestedAt: fixture.now})
	fixture.Advance(fixture.now, Need{})
	fixture.expectCounts(thirdBroker)
	if fixture.IsIdle() {
		t.Error("IsIdle is true, so the allocator would drop the request")
	}
	fixture.runFor(0)
	if _, durable := fixture.shard.TakeMessages(thirdBroker); len(durable.LeaseGrants) != 1 {
		t.Errorf("grants=%v after the commit, expected one", durable.LeaseGrants)
	}
}

func TestBrokerAboutToRunOutReportsItsAttemptRate(t *testing.T) {
	const attemptRate = 2 * release.FrequentRequestRate
	fixture := newFixture(t, ownBroker)
	fixture.ExpectShortage(fixture.now, attemptRate)
	fixture.runFor(0)
	if sent, _ := fixture.shard.TakeMessages(origin); len(sent.LeaseRequests) != 1 || sent.LeaseRequests[0].Shortage.Rate != attemptRate {
		t.Errorf("requests=%+v, expected one with attemptRate=%v", sent.LeaseRequests, attemptRate)
	}
}

func TestBrokerReportsAtTheNextTickThatTheRateIsNoLongerAtMembers(t *testing.T) {
	const memberRate = release.FrequentRequestRate - 1 // A member with a higher rate would hold a lease.
	fixture := newSoldOutBroker(t)
	expectHintAtNextTick := func(expected bool) {
		t.Helper()
		fixture.runFor(retry.Resolution)
		for rank := 1; rank <= 2; rank++ { // With two members, the broker's own requests do not double the site's rate.
			request := protocol.LeaseRequest{RequestedAt: fixture.now, Shortage: protocol.Shortage{Quantity: 1, Rate: memberRate}}
			fixture.HandleRequest(fixture.now, escrowtest.GetShardID(1, rank), 1, &request)
		}
		fixture.runFor(0)
		if sent, _ := fixture.shard.TakeMessages(origin); len(sent.LeaseRequests) != 1 || sent.LeaseRequests[0].Shortage.IsRateAtMembers != expected {
			t.Fatalf("requests=%+v, expected one with IsRateAtMembers=%v", sent.LeaseRequests, expected)
		}
	}
	expectHintAtNextTick(true)
	for fixture.shortages.GetEventRate(fixture.now) < 1.5*release.FrequentRequestRate {
		fixture.RecordShortage(fixture.now, 1)
	}
	expectHintAtNextTick(false)
}

func TestEstimateIsNotRequestedWhileTheFirstRequestMayBeQueued(t *testing.T) {
	fixture := newFixture(t, member)
	fixture.need.AddRequest(2, fixture.now, true)
	fixture.shard.HasQueuedMessages = true
	fixture.runFor(timing.GatherTimeout)
	fixture.need.RequestsEstimate = true
	fixture.runFor(time.Second)
	queued, _ := fixture.shard.TakeMessages(ownBroker)
	fixture.shard.HasQueuedMessages = false
	fixture.runFor(timing.UrgentRetryInterval)
	later, _ := fixture.shard.TakeMessages(ownBroker)
	if len(queued.LeaseRequests) != 1 || len(later.LeaseRequests) == 0 || !later.LeaseRequests[0].Shortage.RequestsEstimate {
		t.Errorf("requests=%v, then %v, expected one, and a request for an estimate after its delivery", queued.LeaseRequests, later.LeaseRequests)
	}
}

func TestFallbackBrokerPollsOnlyForRequestsThatItCannotCover(t *testing.T) {
	const freeUnits = 4
	for shortage, expectsPoll := range map[protocol.Shortage]bool{
		{Quantity: freeUnits}: false, {Quantity: freeUnits + 1}: true, {Quantity: freeUnits, RequestsCounts: true}: true,
	} {
		fixture := newFixture(t, member)
		fixture.shard.AddCount(origin, -freeUnits)
		fixture.requestLease(escrowtest.GetShardID(1, 2), shortage)
		if sent, _ := fixture.shard.TakeMessages(escrowtest.GetShardID(1, 3)); (len(sent.PoolNotices) > 0) != expectsPoll {
			t.Errorf("shortage=%+v caused notices=%v, expectsPoll=%v", shortage, sent.PoolNotices, expectsPoll)
		}
	}
}
