package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// suspendNodes pauses nodes and stops their monotonic clocks, but not their wall clocks, until resume.
func (scenario *scenario) suspendNodes(ids []topology.NodeID) (resume func()) {
	suspendedAt := scenario.GetTime()
	for _, id := range ids {
		scenario.Pause(id)
	}
	return func() {
		for _, id := range ids {
			scenario.nodes[id].clock.baseTime += scenario.GetTime() - suspendedAt
			scenario.Resume(id)
		}
	}
}

// leasedSellOut is a pool that one grant at the origin has sold out, and a shard in another site that holds its bound.
type leasedSellOut struct {
	*scenario
	origin, holder topology.ShardID
	grantID        string
}

func newLeasedSellOut(t *testing.T, seed uint64) *leasedSellOut {
	t.Helper()
	const shardCount = 3
	sale := &leasedSellOut{scenario: newScenario(t, Config{Seed: seed, ShardCounts: []int{shardCount, shardCount}}, 1)}
	sale.origin = sale.GetCluster().GetOrigin(showPool)
	sale.holder = topology.MakeShardID(1-sale.origin.GetSiteIndex(), int(seed%shardCount))
	sale.grantID = sale.MakeHomedID(sale.origin)
	sale.expectCode(protocol.CodeOK, sale.origin.GetSiteIndex(), makeGrant(sale.grantID, 1))
	sale.expectCode(protocol.CodeSoldOut, sale.holder.GetSiteIndex(), makeGrant(sale.MakeHomedID(sale.holder), 1))
	return sale
}

func (sale *leasedSellOut) releaseGrant() {
	sale.expectCode(protocol.CodeOK, sale.origin.GetSiteIndex(), makeRelease(sale.grantID, "refund", 1))
}

func (sale *leasedSellOut) submitGrantAtHolder() *Call {
	return sale.Submit(sale.GetLeader(sale.holder), makeGrant(sale.MakeHomedID(sale.holder), 1), nil)
}

func (sale *leasedSellOut) requireNoRefusalAtHolder() {
	sale.t.Helper()
	refusals := selectCalls(sale.runArrivals(20*time.Millisecond, timing.LeaseDuration, sale.submitGrantAtHolder), protocol.CodeSoldOut)
	sale.require(len(refusals) == 0, "refusalCount=%d after the release, expected 0", len(refusals))
}

func TestSuspendedSiteDoesNotRefuseFromOldLeases(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	// The seeds spread the suspend over a renewal period, so that some find lease grants in flight.
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			sale := newLeasedSellOut(t, seed)
			sale.submitGrantAtHolder()
			sale.RunFor(time.Duration(seed+1) * 10 * time.Millisecond)
			suspended := sale.ListSiteNodes(sale.holder.GetSiteIndex())
			resume := sale.suspendNodes(suspended)
			sale.RunFor(timing.LeaseDuration + time.Second)
			sale.releaseGrant()
			sale.Partition(suspended)
			resume()
			sale.requireNoRefusalAtHolder()
			sale.finish()
		})
	}
}

func TestWallClockJumpDoesNotExpireGrantedLeases(t *testing.T) {
	t.Parallel()
	sale := newLeasedSellOut(t, 0)
	grantorNodes := sale.ListSiteNodes(sale.origin.GetSiteIndex())
	sale.Partition(grantorNodes)
	for _, id := range grantorNodes {
		sale.SetWallOffset(id, time.Minute)
	}
	sale.releaseGrant()
	sale.requireNoRefusalAtHolder()
	sale.finish()
}

func TestRefusalsResumeAfterAWallClockJump(t *testing.T) {
	t.Parallel()
	sale := newLeasedSellOut(t, 0)
	for _, id := range sale.GetCluster().ListNodes() {
		sale.SetWallOffset(id, time.Minute)
	}
	for _, call := range sale.runArrivals(20*time.Millisecond, time.Second, sale.submitGrantAtHolder) {
		sale.require(call.Response.Code == protocol.CodeSoldOut && call.GetWait() < 500*time.Millisecond, "%v, expected sold_out within 500ms", call)
	}
	sale.finish()
}

func TestHoldsKeepTheirTTLAcrossForwardJumpOfWallClock(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 3)
	home := scenario.GetCluster().GetOrigin(showPool)
	grantHold := func(ttl time.Duration) string {
		return scenario.expectCode(protocol.CodeOK, 0, makeHold(scenario.MakeHomedID(home), 1, ttl)).Request.ID
	}
	confirmedID, expiredID := grantHold(ttl), grantHold(ttl)
	scenario.SetWallOffset(scenario.GetLeader(home), time.Hour)
	grantHold(ttl / 2)
	scenario.SetWallOffset(scenario.GetLeader(home), 2*time.Hour)
	scenario.RunFor(ttl/2 - time.Second)
	scenario.expectUnits(3, 3)
	scenario.RunFor(ttl / 2)
	scenario.expectUnits(2, 2)
	scenario.expectState(expiredID, protocol.StateHeld, 1)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: confirmedID})
	scenario.RunFor(1500 * time.Millisecond)
	scenario.expectUnits(1, 0)
	scenario.finish()
}

func TestHoldKeepsItsTTLAcrossBackwardAndForwardJumps(t *testing.T) {
	t.Parallel()
	const ttl = 20 * time.Second
	for _, test := range []struct{ delay, firstOffset, secondOffset time.Duration }{{0, -3 * time.Second, time.Hour}, {15 * time.Second, -14 * time.Second, 0}} {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1)
		home := scenario.GetCluster().GetOrigin(showPool)
		dueAt := scenario.expectCode(protocol.CodeOK, 0, makeHold(scenario.MakeHomedID(home), 1, ttl)).End + ttl
		scenario.RunFor(test.delay)
		scenario.SetWallOffset(scenario.GetLeader(home), test.firstOffset)
		scenario.RunFor(time.Second)
		scenario.SetWallOffset(scenario.GetLeader(home), test.secondOffset)
		scenario.RunFor(dueAt - time.Second - scenario.GetTime())
		scenario.expectUnits(1, 1)
		scenario.RunFor(2 * time.Second)
		scenario.expectUnits(0, 0)
	}
}

// The new leader's first jump corrects a slow clock, and skips the hold's time of grant.
func TestInheritedHoldKeepsItsTTLAcrossTwoForwardJumps(t *testing.T) {
	t.Parallel()
	const ttl = 20 * time.Second
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1)
	home := scenario.GetCluster().GetOrigin(showPool)
	hold := scenario.expectCode(protocol.CodeOK, 0, makeHold(scenario.MakeHomedID(home), 1, ttl))
	scenario.Kill(scenario.GetLeader(home))
	for _, offset := range []time.Duration{-time.Minute, 0, time.Hour} {
		for _, id := range initialVoters {
			scenario.SetWallOffset(id, offset)
		}
		scenario.RunFor(2 * time.Second)
	}
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.Request.ID})
}
