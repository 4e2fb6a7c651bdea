package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func makeThreeSiteConfig(seed uint64, roundTrip time.Duration) Config {
	return Config{Seed: seed, ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip + 1}
}

// A restart changes a shard's leader twice, and the leases of each old term block lease invalidations.
func TestRepeatedRestartsDoNotStallASoldOutPool(t *testing.T) {
	t.Parallel()
	const (
		restartInterval = 2200 * time.Millisecond
		restartCount    = 8
		maxGrantWait    = 1500 * time.Millisecond
		maxReleaseP99   = 2 * time.Second
	)
	for seed := range longtest.SampleSeeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, makeThreeSiteConfig(seed, 80*time.Millisecond), 100)
			for index := range restartCount {
				node := topology.MakeNodeID(int(seed), index%3)
				scenario.Schedule(time.Duration(index+2)*restartInterval, func() {
					scenario.Kill(node)
					scenario.Schedule(drawUniform(scenario.GetRandom(), 0, 600*time.Millisecond), func() { scenario.Start(node) })
				})
			}
			attempts, releases := scenario.runResales(25*time.Millisecond, (restartCount+3)*restartInterval)
			grantWait, releaseP99 := getWaitQuantile(attempts, 1), getWaitQuantile(releases, 0.99)
			scenario.require(len(selectCalls(attempts, protocol.CodeSoldOut)) > 0, "the pool did not sell out")
			scenario.require(grantWait <= maxGrantWait && releaseP99 <= maxReleaseP99,
				"grantWait=%v releaseP99=%v, expected at most %v and %v", grantWait, releaseP99, maxGrantWait, maxReleaseP99)
			scenario.finish()
		})
	}
}

// runResales keeps a small pool at its limit: each grant is released in two parts within 3 s.
func (scenario *scenario) runResales(meanInterval, duration time.Duration) (attempts, releases []*Call) {
	const maxReleaseDelay = 3 * time.Second
	random := scenario.GetRandom()
	attempts = scenario.runArrivals(meanInterval, duration, func() *Call {
		siteIndex := scenario.drawSite()
		return scenario.SubmitUntilFinal(siteIndex, makeGrant(scenario.MakeID(siteIndex), 2+random.Int64N(3)), func(grant *Call) {
			if grant.Response.Code != protocol.CodeOK {
				return
			}
			scenario.Schedule(drawUniform(random, 0, maxReleaseDelay), func() {
				releases = append(releases,
					scenario.SubmitUntilFinal(siteIndex, makeRelease(grant.Request.ID, "part", 1), nil),
					scenario.SubmitUntilFinal(siteIndex, makeRelease(grant.Request.ID, "", 0), nil))
			})
		})
	})
	scenario.RunFor(maxReleaseDelay)
	scenario.WaitForResponses(releases...)
	return attempts, releases
}

func TestFailoverBelowABusyBrokerBlocksNoRelease(t *testing.T) {
	t.Parallel()
	const maxReleaseWait = 300 * time.Millisecond // The broker renews its leases every 250 ms.
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 6)
	broker := scenario.GetCluster().GetBroker(showPool, 0)
	failed, other := topology.MakeShardID(0, (broker.GetIndex()+1)%3), topology.MakeShardID(0, (broker.GetIndex()+2)%3)
	ids := []string{scenario.MakeHomedID(failed), scenario.MakeHomedID(other)}
	for _, id := range ids {
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(id, 3))
	}
	scenario.RunFor(2 * time.Second)
	scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeHomedID(failed), 1))

	// The deposed leader resumes with an unexpired bound of 0, before it hears of its successor.
	deposed := scenario.GetLeader(failed)
	heal := scenario.Partition([]topology.NodeID{deposed})
	scenario.Pause(deposed)
	scenario.RunFor(700 * time.Millisecond)
	refusal := scenario.submitOnce(scenario.GetLeader(broker), makeGrant(scenario.MakeHomedID(failed), 1))
	scenario.require(refusal.Response.Code == protocol.CodeSoldOut, "%v, expected the new leader to refuse", refusal)
	for _, id := range ids {
		release := scenario.submitOnce(scenario.GetLeader(broker), makeRelease(id, "", 0))
		scenario.require(release.Response.Code == protocol.CodeOK && release.GetWait() <= maxReleaseWait, "%v, expected success within %v", release, maxReleaseWait)
	}
	scenario.Resume(deposed)
	grantCall := scenario.Submit(deposed, makeGrant(scenario.MakeHomedID(failed), 1), nil)
	scenario.RunFor(100 * time.Millisecond)
	heal()
	scenario.WaitForResponses(grantCall)
	scenario.require(grantCall.Response.Code != protocol.CodeSoldOut, "%v, expected no refusal", grantCall)
	scenario.finish()
}

// newSoldOutSites returns three sites with one grant of the whole pool, and two brokers that are not its home.
func newSoldOutSites(t *testing.T, seed uint64) (scenario *scenario, grantID string, brokers [2]topology.NodeID) {
	scenario = newScenario(t, makeThreeSiteConfig(seed, 80*time.Millisecond), 3)
	grantID = scenario.expectCode(protocol.CodeOK, 2, makeGrant(scenario.MakeID(2), 3)).Request.ID
	for siteIndex := range brokers {
		brokers[siteIndex] = scenario.GetLeader(scenario.GetCluster().GetBroker(showPool, siteIndex))
	}
	return scenario, grantID, brokers
}

// releaseAmongRequests releases a grant after delay, while sites 0 and 1 have too few grant requests for a handoff.
func (scenario *scenario) releaseAmongRequests(grantID string, delay time.Duration) (releaseWait, grantWait time.Duration) {
	var release *Call
	scenario.Schedule(delay, func() { release = scenario.SubmitUntilFinal(2, makeRelease(grantID, "", 0), nil) })
	requests := scenario.runArrivals(50*time.Millisecond, delay+15*time.Second, func() *Call {
		siteIndex := scenario.GetRandom().IntN(2)
		return scenario.SubmitUntilFinal(siteIndex, makeGrant(scenario.MakeID(siteIndex), 2), nil)
	})
	scenario.WaitForResponses(release)
	return release.GetWait(), getWaitQuantile(requests, 1)
}

func TestReleasePassesBetweenABrokersFailoverAndItsReturn(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		scenario, grantID, brokers := newSoldOutSites(t, seed)
		scenario.Schedule(3*time.Second, func() { scenario.StopGracefully(brokers[1], func() { scenario.Start(brokers[1]) }) })
		releaseWait, _ := scenario.releaseAmongRequests(grantID, 3*time.Second)
		scenario.require(releaseWait <= 2*time.Second, "releaseWait=%v, expected at most 2s", releaseWait)
		scenario.require(scenario.GetLeader(scenario.GetCluster().GetBroker(showPool, 1)) == brokers[1], "the shard did not return")
		scenario.finish()
	})
}

func TestOverlappingBrokerFailuresDoNotBlockRequests(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		scenario, grantID, brokers := newSoldOutSites(t, seed)
		scenario.Schedule(3*time.Second, func() { scenario.StopGracefully(brokers[0], func() {}) })
		scenario.Schedule(4250*time.Millisecond, func() { scenario.StopGracefully(brokers[1], func() {}) })
		_, grantWait := scenario.releaseAmongRequests(grantID, 3*time.Second)
		scenario.require(grantWait <= 700*time.Millisecond, "grantWait=%v, expected at most 700ms", grantWait)
		scenario.finish()
	})
}

func TestQueuedReleaseOutlastsTwoConsecutiveBrokerFailures(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		scenario, grantID, brokers := newSoldOutSites(t, seed)
		scenario.Schedule(3*time.Second, func() { scenario.StopGracefully(brokers[0], func() {}) })
		scenario.Schedule(4400*time.Millisecond+time.Duration(seed)*5*time.Millisecond, func() { scenario.StopGracefully(brokers[1], func() {}) })
		var releases []*Call
		scenario.Schedule(2990*time.Millisecond, func() {
			for index := range 4 { // The last one is a duplicate.
				releases = append(releases, scenario.Submit(scenario.GetLeader(scenario.getHome(grantID)), makeRelease(grantID, fmt.Sprint(index%3), 1), nil))
			}
		})
		scenario.releaseAmongRequests(grantID, 3*time.Second)
		scenario.require(len(selectCalls(releases, protocol.CodeOK)) == len(releases), "releases=%v, expected ok for each", releases)
		scenario.finish()
	})
}

func TestReleasesFinishOnVerySlowLinks(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	scenario := newScenario(t, makeThreeSiteConfig(0, 900*time.Millisecond), 100)
	_, releases := scenario.runResales(25*time.Millisecond, 40*time.Second)
	releaseWait := getWaitQuantile(releases, 1)
	scenario.require(releaseWait <= 10*time.Second, "releaseWait=%v, expected at most 10s", releaseWait)
}
