package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// resellAll grants seatCount units at home, releases them to the buyers, and returns those buyers' grants.
func (resale *resale) resellAll(seatCount int) []*Call {
	resale.t.Helper()
	grants := resale.grantAll(resale.home, seatCount)
	resale.startRequests(2 * time.Millisecond)
	resale.RunFor(time.Second)
	resale.releaseAll(grants)
	grants = resale.stopRequests()
	count := resale.committed.getShard(resale.GetCluster().GetBroker(showPool, resale.requestSite)).ledger.GetPool(showPool).GetCount()
	resale.require(len(grants) == seatCount && count < int64(seatCount), "grantCount=%d and count=%d, expected resales", len(grants), count)
	return grants
}

// A site that has resold another site's releases holds more grants than its count. Whenever a cut follows, the other
// side must not refuse the units that it releases. Once its overdraft is granted, the releases must not wait for the heal.
func TestResoldUnitsAreReleasedDuringCut(t *testing.T) {
	t.Parallel()
	const seatCount, overdraftTime = 10, 3 * time.Second
	for cutDelay := time.Duration(0); cutDelay <= overdraftTime; cutDelay += 250 * time.Millisecond {
		t.Run(cutDelay.String(), func(t *testing.T) {
			resale := newResale(t, seatCount)
			origin := resale.GetCluster().GetOrigin(showPool)
			grants := resale.resellAll(seatCount)

			// These requests are too few to attract a handoff, which could be in flight at the cut.
			resale.scheduleArrivals(150*time.Millisecond, cutDelay+3*time.Second, func() {
				resale.submitAtHome(makeGrant(resale.MakeShardID(origin), 1), nil)
			})
			resale.RunFor(cutDelay)
			resale.Partition(resale.ListSiteNodes(resale.requestSite))
			var releases []*Call
			for _, grant := range grants {
				releases = append(releases, resale.submitAtHome(makeRelease(grant.Request.ID, "", 0), nil))
			}
			resale.WaitForResponses(releases...)
			if cutDelay == overdraftTime {
				resale.require(len(selectCalls(releases, protocol.CodeOK)) == seatCount, "releases=%v, expected ok for each", releases)
			}
			resale.RunFor(3 * time.Second)
			resale.finish()
		})
	}
}

func TestOverdraftRequestSurvivesFailover(t *testing.T) {
	const seatCount = 10
	resale := newResale(t, seatCount)
	grants := resale.resellAll(seatCount)
	// The first cut outlasts the leases, so that only the overdraft request makes the next leader resume the pool.
	heal := resale.Partition(resale.ListSiteNodes(resale.requestSite))
	resale.RunFor(idleTime)
	resale.Kill(resale.GetLeader(resale.GetCluster().GetBroker(showPool, resale.requestSite)))
	resale.RunFor(2 * time.Second)
	heal()
	resale.RunFor(5 * time.Second)
	resale.Partition(resale.ListSiteNodes(resale.requestSite))
	for _, grant := range grants {
		release := resale.submitOnce(resale.GetLeader(resale.getHome(grant.Request.ID)), makeRelease(grant.Request.ID, "", 0))
		resale.require(release.Response.Code == protocol.CodeOK, "%v, expected ok", release)
	}
	resale.finish()
}

// A fallback broker can get no overdraft, so the units that it grants must raise its site's count.
func TestUnitsResoldByFallbackBrokerAreReleasedDuringLaterCut(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const limit, ttl = 10, 14 * time.Second
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{5, 5}, MaxRoundTrip: 80 * time.Millisecond}, limit)
		origin := scenario.GetCluster().GetOrigin(showPool)
		broker := scenario.GetCluster().GetBroker(showPool, 1-origin.GetSiteIndex())
		home := scenario.findDistantShard(broker)
		grants := scenario.grantAll(origin, limit)
		scenario.stopShard(broker)
		scenario.RunFor(2 * time.Second)
		for index, grant := range grants {
			scenario.Schedule(3*time.Second+time.Duration(index)*100*time.Millisecond, func() {
				scenario.submitAtHome(makeRelease(grant.Request.ID, "", 0), nil)
			})
		}
		holds := selectCalls(scenario.runArrivals(time.Millisecond, 5*time.Second, func() *Call {
			return scenario.submitAtHome(makeHold(scenario.MakeHomedID(home), 1, ttl), nil)
		}), protocol.CodeOK)
		scenario.require(len(holds) == limit, "holdCount=%d, expected %d", len(holds), limit)
		for _, node := range scenario.ListSiteNodes(home.GetSiteIndex()) {
			scenario.Start(node)
		}
		scenario.RunFor(7 * time.Second)

		scenario.Partition(scenario.ListSiteNodes(home.GetSiteIndex()))
		for _, hold := range holds[:limit/2] {
			release := scenario.submitOnce(scenario.GetLeader(home), makeRelease(hold.Request.ID, "", 0))
			scenario.require(release.Response.Released == 1, "%v, expected released=1", release)
		}
		scenario.RunFor(ttl)
		for _, hold := range holds[limit/2:] {
			read := scenario.submitOnce(scenario.GetLeader(home), protocol.Request{Operation: protocol.OperationGetGrant, ID: hold.Request.ID})
			scenario.require(read.Response.Grant.State == protocol.StateExpired, "%v, expected state=expired", read)
		}
		scenario.finish()
	})
}
