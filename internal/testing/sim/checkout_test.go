package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func newCheckout(t *testing.T, limit int64) *scenario {
	t.Parallel()
	return newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, limit)
}

func (scenario *scenario) readGrant(id string) protocol.Grant {
	scenario.t.Helper()
	return scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Grant
}

func TestConfirmRacesExpiry(t *testing.T) {
	raceExpiry(t, 0, func(id string) protocol.Request {
		return protocol.Request{Operation: protocol.OperationConfirm, ID: id}
	})
}

func TestExtensionRacesExpiry(t *testing.T) {
	longtest.SkipByDefault(t)
	raceExpiry(t, 4, func(id string) protocol.Request { return makeExtension(id, "e", 10*time.Second) })
}

// raceExpiry sends a request as a hold of 4 units expires. heldUnits is what stays held if the request wins.
func raceExpiry(t *testing.T, heldUnits int64, makeRequest func(id string) protocol.Request) {
	t.Parallel()
	const ttl, maxCrashDelay = time.Second, 2 * time.Millisecond
	type result struct {
		hasFailover bool
		code        protocol.Code
	}
	resultCounts := map[result]int{}
	for seed := range uint64(24) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 4)
		id, random, hasFailover := scenario.MakeID(0), scenario.GetRandom(), seed%2 == 1
		hold := scenario.expectCode(protocol.CodeOK, 0, makeHold(id, 4, ttl))
		// The refusal leaves a lease, so the expiry has to wait for a lease invalidation.
		scenario.expectCode(protocol.CodeSoldOut, 1, makeGrant(scenario.MakeID(1), 1))
		expiresAt := time.Duration(hold.Response.Grant.ExpiresAtMillis)*time.Millisecond - wallEpoch
		// The requests sweep from 6 ms before the expiry to 2 ms after it.
		scenario.RunFor(expiresAt - scenario.GetTime() - 6*time.Millisecond + 8*time.Millisecond*time.Duration(seed/2)/11)
		if hasFailover {
			scenario.Schedule(drawUniform(random, 0, maxCrashDelay), func() { scenario.Crash(scenario.GetLeader(scenario.getHome(id))) })
		}
		request := makeRequest(id)
		code := scenario.Execute(0, request).Response.Code
		resultCounts[result{hasFailover, code}]++

		scenario.RunFor(maxCrashDelay)
		scenario.Heal()
		scenario.RunFor(2 * ttl)
		scenario.expectCode(code, 1, request)
		if code == protocol.CodeOK {
			scenario.expectUnits(4, heldUnits)
		} else {
			scenario.expectUnits(0, 0)
		}
		scenario.finish()
	}
	for _, expected := range []result{{false, protocol.CodeOK}, {false, protocol.CodeExpired}, {true, protocol.CodeOK}, {true, protocol.CodeExpired}} {
		if resultCounts[expected] == 0 {
			t.Errorf("no run had result=%+v: resultCounts=%+v", expected, resultCounts)
		}
	}
}

func TestIdleHoldExpires(t *testing.T) {
	scenario := newCheckout(t, 10)
	id := scenario.MakeID(1)
	scenario.expectCode(protocol.CodeOK, 1, makeHold(id, 10, 30*time.Second))
	scenario.RunFor(29 * time.Second)
	scenario.expectUnits(10, 10)
	scenario.RunFor(time.Second + 2*time.Second)
	scenario.expectUnits(0, 0)
	grant := scenario.readGrant(id)
	scenario.require(grant.State == protocol.StateExpired && grant.Remaining == 0, "grant=%+v, expected an expired one", grant)
	scenario.finish()
}

func TestConfirmKeepsWhatRemains(t *testing.T) {
	scenario := newCheckout(t, 10)
	id := scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makeHold(id, 10, 3*time.Second))
	scenario.expectCode(protocol.CodeOK, 1, makeRelease(id, "a", 3))
	scenario.expectCode(protocol.CodeOK, 2, protocol.Request{Operation: protocol.OperationConfirm, ID: id})
	scenario.RunFor(5 * time.Second)
	scenario.expectUnits(7, 0)
	scenario.finish()
}

func TestTwoReleasesReturnUnitsOnce(t *testing.T) {
	scenario := newCheckout(t, 10)
	id := scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(id, 6))
	scenario.expectCode(protocol.CodeOK, 1, makeGrant(scenario.MakeID(1), 4))
	scenario.expectCode(protocol.CodeSoldOut, 2, makeGrant(scenario.MakeID(2), 1))
	first, second := scenario.SubmitUntilFinal(0, makeRelease(id, "a", 0), nil), scenario.SubmitUntilFinal(0, makeRelease(id, "b", 0), nil)
	scenario.WaitForResponses(first, second)
	released := first.Response.Released + second.Response.Released
	scenario.require(released == 6, "released=%d, expected 6", released)
	scenario.expectCode(protocol.CodeReleaseExceedsGrant, 1, makeRelease(id, "c", 6))
	scenario.expectUnits(4, 0)
	scenario.finish()
}

func TestCancelOvertakesGrant(t *testing.T) {
	scenario := newCheckout(t, 10)
	id := scenario.MakeID(0)
	grant := scenario.SubmitUntilFinal(1, makeHold(id, 2, time.Minute), nil)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCancel, ID: id})
	scenario.WaitForResponses(grant)
	scenario.require(grant.Response.Code == protocol.CodeCancelled, "%v, expected cancelled", grant)
	scenario.expectUnits(0, 0)
	scenario.finish()
}

func TestRaiseReopensEverySite(t *testing.T) {
	scenario := newCheckout(t, 6)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 6))
	var refused []protocol.Request
	for siteIndex := range 3 {
		refused = append(refused, scenario.expectCode(protocol.CodeSoldOut, siteIndex, makeGrant(scenario.MakeID(siteIndex), 1)).Request)
	}
	scenario.expectCode(protocol.CodeOK, 1, makeAdjustment(scenario.MakeID(1), 30))
	var grants []*Call
	for siteIndex := range 3 {
		grants = append(grants, scenario.SubmitUntilFinal(siteIndex, makeGrant(scenario.MakeID(siteIndex), 1), nil))
	}
	scenario.WaitForResponses(grants...)
	for siteIndex, grant := range grants {
		scenario.require(grant.Response.Code == protocol.CodeOK && grant.GetWait() < 2*scenario.config.MaxRoundTrip, "%v, expected a grant at once", grant)
		scenario.expectCode(protocol.CodeSoldOut, siteIndex, refused[siteIndex])
	}
	scenario.finish()
}

func TestLimitDecreaseDuringSplitRetiresOnlyUnsoldRights(t *testing.T) {
	scenario := newCheckout(t, 90)
	scenario.Partition(scenario.ListSiteNodes(0))
	scenario.expectCode(protocol.CodeOK, 0, makeAdjustment(scenario.MakeID(0), -20))
	excessive := scenario.submitOnce(scenario.ListSiteNodes(0)[0], makeAdjustment(scenario.MakeID(0), -20))
	scenario.require(excessive.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", excessive)
	scenario.expectCode(protocol.CodeOK, 1, makeGrant(scenario.MakeID(1), 60))
	scenario.Heal()
	scenario.expectCode(protocol.CodeSoldOut, 0, excessive.Request)
	totals := scenario.GetTotals(showPool)
	scenario.require(totals.Limit == 70, "totals=%+v, expected limit=70", totals)
	scenario.finish()
}

func TestStatusTellsHeldFromConfirmed(t *testing.T) {
	scenario := newCheckout(t, 9)
	var id string
	for siteIndex := range 3 {
		id = scenario.expectCode(protocol.CodeOK, siteIndex, makeHold(scenario.MakeID(siteIndex), 3, 10*time.Second)).Request.ID
	}
	scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeID(0), 1))
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: id})
	var totals PoolTotals
	for _, shard := range scenario.GetCluster().ListShards() {
		read := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: shard}})
		for _, counters := range read.Response.Report.Pools {
			totals.addCounters(&counters, 1)
		}
	}
	scenario.require(totals == PoolTotals{Limit: 9, Allocated: 9, Held: 6}, "totals=%+v, expected limit=9 allocated=9 held=6", totals)
	scenario.finish()
}

func TestLateCopyOfRejectedCallHasNoEffect(t *testing.T) {
	scenario := newCheckout(t, 10)
	id, entry := scenario.MakeID(0), scenario.ListSiteNodes(1)[:1]
	scenario.AddLinkFault(LinkFault{From: entry, To: scenario.ListSiteNodes(0), DuplicateProbability: 1, MaxDelay: 5 * time.Second})
	release := scenario.submitOnce(entry[0], makeRelease(id, "", 0))
	scenario.require(release.Response.Code == protocol.CodeGrantNotFound, "%v, expected grant_not_found", release)
	scenario.expectCode(protocol.CodeCancelled, 0, makeGrant(id, 2))
	scenario.RunFor(6 * time.Second)
	scenario.expectUnits(0, 0)
	scenario.finish()
}

// The partial release waits for the lease of a site that is cut off.
func TestConfirmBehindWaitingReleasePrecedesExpiry(t *testing.T) {
	const ttl = 2 * time.Second
	scenario := newCheckout(t, 4)
	origin := scenario.GetCluster().GetOrigin(showPool)
	id, cutSite := scenario.MakeHomedID(origin), (origin.GetSiteIndex()+1)%3
	dueAt := scenario.expectCode(protocol.CodeOK, origin.GetSiteIndex(), makeHold(id, 4, ttl)).End + ttl
	for scenario.GetTime() < dueAt-300*time.Millisecond {
		scenario.expectCode(protocol.CodeSoldOut, cutSite, makeGrant(scenario.MakeID(cutSite), 1))
		scenario.RunFor(20 * time.Millisecond)
	}
	scenario.Partition(scenario.ListSiteNodes(cutSite))
	var confirm *Call
	for _, request := range []protocol.Request{
		makeRelease(id, "refund", 1), {Operation: protocol.OperationGetGrant, ID: id}, {Operation: protocol.OperationConfirm, ID: id},
	} {
		confirm = scenario.submitAtHome(request, nil)
		scenario.RunFor(10 * time.Millisecond)
	}
	scenario.WaitForResponses(confirm)
	scenario.require(confirm.End > dueAt && confirm.Response.Code == protocol.CodeOK, "%v, expected a success after dueAt=%v", confirm, dueAt)
	scenario.expectState(id, protocol.StateConfirmed, 3)
	scenario.finish()
}
