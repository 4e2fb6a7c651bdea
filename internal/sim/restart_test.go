package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

// A restart changes a shard's leader twice, and the leases of each old term block publications.
func TestRepeatedRestartsDoNotStallASoldOutPool(t *testing.T) {
	t.Parallel()
	const (
		roundTrip       = 80 * time.Millisecond
		restartInterval = 2200 * time.Millisecond
		restartCount    = 8
		maxBuyerWait    = 1500 * time.Millisecond
		maxReleaseP99   = 2 * time.Second
	)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip + 1}, 100)
			for index := range restartCount {
				node := topology.MakeNodeID(int(seed), index%3)
				scenario.Schedule(time.Duration(index+2)*restartInterval, func() {
					scenario.Kill(node)
					scenario.Schedule(drawUniform(scenario.GetRandom(), 0, 600*time.Millisecond), func() { scenario.Start(node) })
				})
			}
			attempts, releases := scenario.runResales(25*time.Millisecond, (restartCount+3)*restartInterval)
			buyerWait, releaseP99 := getWaitQuantile(attempts, 1), getWaitQuantile(releases, 0.99)
			scenario.require(len(selectCalls(attempts, protocol.CodeSoldOut)) > 0, "the pool did not sell out")
			scenario.require(buyerWait <= maxBuyerWait && releaseP99 <= maxReleaseP99,
				"buyerWait=%v releaseP99=%v, expected at most %v and %v", buyerWait, releaseP99, maxBuyerWait, maxReleaseP99)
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
	scenario.WaitForAnswers(releases...)
	return attempts, releases
}

func TestOnlyABrokersFailoverBlocksReleases(t *testing.T) {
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
	buyer := scenario.Submit(deposed, makeGrant(scenario.MakeHomedID(failed), 1), nil)
	scenario.RunFor(100 * time.Millisecond)
	heal()
	scenario.WaitForAnswers(buyer)
	scenario.require(buyer.Response.Code != protocol.CodeSoldOut, "%v, expected no refusal", buyer)
	scenario.finish()
}
