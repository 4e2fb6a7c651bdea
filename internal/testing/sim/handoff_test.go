package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// resale is a pool whose units are granted at home and requested in requestSite. Neither site has the origin.
type resale struct {
	*scenario
	home        topology.ShardID
	requestSite int
	requests    []*Call
	isStopped   bool
}

func newResale(t *testing.T, limit int64) *resale {
	scenario := newCheckout(t, limit)
	originSite := scenario.GetCluster().GetOrigin(showPool).GetSiteIndex()
	return &resale{scenario: scenario, home: topology.MakeShardID((originSite+1)%3, 0), requestSite: (originSite + 2) % 3}
}

// startRequests requests one unit per interval until stopRequests.
func (resale *resale) startRequests(interval time.Duration) {
	if !resale.isStopped {
		resale.requests = append(resale.requests, resale.SubmitUntilFinal(resale.requestSite, makeGrant(resale.MakeID(resale.requestSite), 1), nil))
		resale.Schedule(interval, func() { resale.startRequests(interval) })
	}
}

// stopRequests returns the requests that were granted.
func (resale *resale) stopRequests() []*Call {
	resale.isStopped = true
	resale.WaitForResponses(resale.requests...)
	return selectCalls(resale.requests, protocol.CodeOK)
}

func (resale *resale) hasHandoff() bool {
	return len(resale.committed.getShard(resale.home).ledger.GetLoadedHandoffs()) > 0
}

// waitForHandoff returns the target of the first handoff to requestSite that home commits or, if isApplied is
// set, of the one that takes effect. Home has not yet ended it.
func (resale *resale) waitForHandoff(isApplied bool) (target topology.ShardID) {
	resale.t.Helper()
	hasRemoteHandoff := func() bool {
		for _, handoff := range resale.committed.getShard(resale.home).ledger.GetLoadedHandoffs() {
			target = topology.ShardID(handoff.Row.Target)
			account := resale.committed.getShard(target).ledger.GetPool(showPool)
			if target.GetSiteIndex() == resale.requestSite && (!isApplied || account != nil && account.GetRow().Lender != 0) {
				return true
			}
		}
		return false
	}
	resale.WaitUntil("home has committed a handoff to the other site", 5*time.Second, hasRemoteHandoff)
	resale.require(hasRemoteHandoff(), "home has no handoff")
	return target
}

// releaseAll releases every grant at once, and checks that each returns one unit.
func (scenario *scenario) releaseAll(grants []*Call) {
	scenario.t.Helper()
	var releases []*Call
	for _, grant := range grants {
		id := grant.Request.ID
		releases = append(releases, scenario.SubmitUntilFinal(scenario.getHome(id).GetSiteIndex(), makeRelease(id, "", 0), nil))
	}
	scenario.WaitForResponses(releases...)
	for _, release := range releases {
		scenario.require(release.Response.Released == 1, "%v, expected released=1", release)
	}
}

// grantAll grants one unit to each of grantCount ids of one shard.
func (scenario *scenario) grantAll(home topology.ShardID, grantCount int) (grants []*Call) {
	for range grantCount {
		grants = append(grants, scenario.SubmitUntilFinal(home.GetSiteIndex(), makeGrant(scenario.MakeHomedID(home), 1), nil))
	}
	scenario.WaitForResponses(grants...)
	return grants
}

func TestHandoffTakesEffectOnceDespiteFault(t *testing.T) {
	t.Parallel()
	for faultName, injectFault := range map[string]func(resale *resale, target topology.ShardID){
		"cut":          func(resale *resale, _ topology.ShardID) { resale.Partition(resale.ListSiteNodes(resale.requestSite)) },
		"home crash":   func(resale *resale, _ topology.ShardID) { resale.Crash(resale.GetLeader(resale.home)) },
		"target crash": func(resale *resale, target topology.ShardID) { resale.Crash(resale.GetLeader(target)) },
	} {
		for _, test := range []struct{ isExpiry, isApplied bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("%s %+v", faultName, test), func(t *testing.T) {
				resale := newResale(t, 1)
				id, homeSite := resale.MakeHomedID(resale.home), resale.home.GetSiteIndex()
				resale.expectCode(protocol.CodeOK, homeSite, makeHold(id, 1, 2*time.Second))
				resale.startRequests(5 * time.Millisecond)
				expectedState := protocol.StateExpired
				if !test.isExpiry {
					expectedState = protocol.StateReleased
					resale.Schedule(1200*time.Millisecond, func() { resale.SubmitUntilFinal(homeSite, makeRelease(id, "", 0), nil) })
				}
				target := resale.waitForHandoff(test.isApplied)
				resale.require(resale.hasHandoff(), "the handoff ended before the fault")
				injectFault(resale, target)
				confirm := resale.SubmitUntilFinal(homeSite, protocol.Request{Operation: protocol.OperationConfirm, ID: id}, nil)
				resale.RunFor(2 * time.Second)
				resale.Heal()
				resale.WaitForResponses(confirm)
				resale.RunFor(progressDelay)

				grants, grant := resale.stopRequests(), resale.readGrant(id)
				resale.require(confirm.Response.Code != protocol.CodeOK, "%v, expected a refusal", confirm)
				resale.require(grant.State == expectedState, "grant=%+v, expected state=%d", grant, expectedState)
				resale.require(len(grants) == 1 && !resale.hasHandoff(), "grants=%v, expected one and no handoff", grants)
				resale.expectUnits(1, 0)
				resale.finish()
			})
		}
	}
}

func TestMassReleaseAtShardsWithMoreGrantsThanCount(t *testing.T) {
	const unitCount = 60
	resale := newResale(t, unitCount)
	grants := resale.grantAll(resale.home, unitCount)
	resale.startRequests(2 * time.Millisecond)
	resale.RunFor(time.Second)
	resale.releaseAll(grants)
	resale.RunFor(time.Second)
	grants = resale.stopRequests()
	retained := resale.committed.getShard(resale.GetCluster().GetBroker(showPool, resale.home.GetSiteIndex())).ledger.GetPool(showPool).GetCount()
	resale.require(len(grants) == unitCount && retained > unitCount/2, "grantCount=%d, and the home's broker has count=%d", len(grants), retained)
	resale.releaseAll(grants)
	resale.expectUnits(0, 0)
	resale.finish()
}

func TestRetriesOfLockedIDDoNotBlockShard(t *testing.T) {
	const retryCount, otherPool = 5000, "other"
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{5}}, 1)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: otherPool, Quantity: 3000})
	id := scenario.stopBrokerDuringHandoff(scenario.GetCluster().GetOrigin(showPool)).Request.ID
	home := scenario.getHome(id)

	hold := makeHold(scenario.MakeHomedID(home), 1, 500*time.Millisecond)
	hold.Pool = otherPool
	scenario.expectCode(protocol.CodeOK, 0, hold)
	var retries []*Call
	for range retryCount {
		retries = append(retries, scenario.Submit(scenario.GetLeader(home), makeRelease(id, "", 0), nil))
	}
	scenario.RunFor(2500 * time.Millisecond)
	scenario.require(scenario.GetTotals(otherPool).Held == 0, "the hold in pool=%q has not expired", otherPool)
	// The router's own timeout would respond too, but would leave the calls queued at the shard.
	scenario.WaitForResponses(retries...)
	for _, retry := range retries {
		code := retry.Response.Code
		scenario.require(code == protocol.CodeRightsUnreachable || code == protocol.CodeOverloaded, "%v, expected the shard's own 503", retry)
	}
}

func TestConcurrentHugeRaisesDoNotOverflowFloor(t *testing.T) {
	// The sum of the deltas exceeds 2^63.
	const raiseCount, delta = 1100, protocol.MaxUnits - 10
	scenario := newCheckout(t, 1)
	origin := scenario.GetCluster().GetOrigin(showPool)
	requestSite := (origin.GetSiteIndex() + 1) % 3
	scenario.grantAll(origin, 1)
	requestShard := scenario.GetCluster().GetBroker(showPool, requestSite)
	scenario.expectCode(protocol.CodeSoldOut, requestSite, makeGrant(scenario.MakeHomedID(requestShard), 1))
	var raises []*Call
	for range raiseCount {
		raises = append(raises, scenario.SubmitUntilFinal(origin.GetSiteIndex(), makeAdjustment(scenario.MakeHomedID(origin), delta), nil))
	}
	scenario.WaitUntil("a raise has succeeded", time.Second, func() bool {
		return slices.ContainsFunc(raises, func(raise *Call) bool { return raise.Response.Code == protocol.CodeOK })
	})
	scenario.expectCode(protocol.CodeOK, requestSite, makeGrant(scenario.MakeHomedID(requestShard), 1))
	scenario.WaitForResponses(raises...)
	refusedCount := len(selectCalls(raises, protocol.CodeLimitTooLarge))
	scenario.require(refusedCount == raiseCount-1, "refusedCount=%d, expected %d", refusedCount, raiseCount-1)
}

func TestReleasesAndRequestsOfOneIterationAreMatched(t *testing.T) {
	const unitCount = 4000
	resale := newResale(t, unitCount)
	grants := resale.grantAll(resale.home, unitCount)
	resale.expectCode(protocol.CodeSoldOut, resale.home.GetSiteIndex(), makeGrant(resale.MakeHomedID(resale.home), 1))
	leader := resale.GetLeader(resale.home)
	var calls []*Call
	for _, grant := range grants {
		calls = append(calls, resale.Submit(leader, makeRelease(grant.Request.ID, "", 0), nil),
			resale.Submit(leader, makeGrant(resale.MakeHomedID(resale.home), 1), nil))
	}
	resale.WaitForResponses(calls...)
	matchedCount := resale.GetStatus(leader).Counters.MatchedReleases
	resale.require(matchedCount == unitCount, "matchedCount=%d, expected %d", matchedCount, unitCount)
	resale.expectUnits(unitCount, 0)
}

// newStoppedOrigin sells out a pool with unitsPerSite holds of ttl at a member of the origin, which has their count, and
// as many grants in each other site. It then stops the origin, and returns the holds.
func newStoppedOrigin(t *testing.T, config Config, unitsPerSite int64, ttl time.Duration) (scenario *scenario, holds []*Call) {
	scenario = newScenario(t, config, unitsPerSite*int64(len(config.ShardCounts)))
	origin := scenario.GetCluster().GetOrigin(showPool)
	home := scenario.findDistantShard(origin)
	for siteIndex := range config.ShardCounts {
		if siteIndex != origin.GetSiteIndex() {
			scenario.expectCode(protocol.CodeOK, siteIndex, makeGrant(scenario.MakeID(siteIndex), unitsPerSite))
		}
	}
	for range unitsPerSite {
		holds = append(holds, scenario.expectCode(protocol.CodeOK, home.GetSiteIndex(), makeHold(scenario.MakeHomedID(home), 1, ttl)))
	}
	scenario.expectCode(protocol.CodeSoldOut, home.GetSiteIndex(), makeGrant(scenario.MakeHomedID(home), 1))
	scenario.RunFor(3 * time.Second)
	scenario.stopShard(origin)
	return scenario, holds
}

func TestReleasesAndExpiriesPassStoppedOrigin(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const unitsPerSite, ttl = 10, 10 * time.Second
		siteCount := 2 + int(seed%2)
		scenario, holds := newStoppedOrigin(t, Config{Seed: seed, ShardCounts: slices.Repeat([]int{5}, siteCount)}, unitsPerSite, ttl)
		for _, hold := range holds[:unitsPerSite/2] {
			release := scenario.submitOnce(scenario.GetLeader(scenario.getHome(hold.Request.ID)), makeRelease(hold.Request.ID, "", 0))
			scenario.require(release.Response.Released == 1, "%v, expected released=1", release)
		}
		scenario.RunFor(holds[unitsPerSite-1].End + ttl + progressDelay - scenario.GetTime())
		scenario.expectUnits(unitsPerSite*int64(siteCount-1), 0)
		requestSite := (scenario.GetCluster().GetOrigin(showPool).GetSiteIndex() + 1) % siteCount
		scenario.expectCode(protocol.CodeOK, requestSite, makeGrant(scenario.MakeID(requestSite), unitsPerSite))
		scenario.finish()
	})
}
