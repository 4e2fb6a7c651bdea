package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// See journal/bug-release-waits-for-heal.md.
func TestKnownBugReleaseWaitsIfACutPrecedesTheOverdraft(t *testing.T) {
	knownbug.ExpectFailure(t, "expected released=1", func(t *testing.T) {
		const seatCount = 10
		resale := newResale(t, seatCount)
		grants := resale.resellAll(seatCount)
		resale.Partition(resale.ListSiteNodes(resale.requestSite))
		for _, grant := range grants {
			release := resale.submitAtHome(makeRelease(grant.Request.ID, "", 0), nil)
			resale.WaitForResponses(release)
			resale.require(release.Response.Released == 1, "%v, expected released=1", release)
		}
	})
}

// See journal/bug-read-behind-handoff.md.
func TestKnownBugHandoffEndsWithoutReachableCount(t *testing.T) {
	knownbug.ExpectFailure(t, "expected the grant's state", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{5}}, 1)
		id := scenario.stopBrokerDuringHandoff(scenario.GetCluster().GetOrigin(showPool)).Request.ID
		read := scenario.submitAtHome(protocol.Request{Operation: protocol.OperationGetGrant, ID: id}, nil)
		scenario.WaitForResponses(read)
		scenario.require(read.Response.Code == protocol.CodeOK, "%v, expected the grant's state", read)
	})
}

// See journal/bug-release-waits-for-origin.md.
func TestKnownBugReleasePassesStoppedOriginOfOnlySite(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected released=1", func(t *testing.T) {
		scenario, holds := newStoppedOrigin(t, Config{ShardCounts: []int{5}}, 1, time.Hour)
		release := scenario.submitAtHome(makeRelease(holds[0].Request.ID, "", 0), nil)
		scenario.WaitForResponses(release)
		scenario.require(release.Response.Released == 1, "%v, expected released=1", release)
	})
}

// See journal/bug-release-waits-for-origin.md.
func TestKnownBugHealthySiteReleasesAfterLendingItsCount(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected released=1", func(t *testing.T) {
		scenario, holds := newStoppedOrigin(t, Config{ShardCounts: []int{5, 5}}, 1, time.Hour)
		healthySite := 1 - scenario.GetCluster().GetOrigin(showPool).GetSiteIndex()
		scenario.expectCode(protocol.CodeOK, healthySite, makeRelease(holds[0].Request.ID, "", 0))
		for index := range 5 {
			if account := scenario.committed.getShard(topology.MakeShardID(healthySite, index)).ledger.GetPool(showPool); account != nil && account.GetRow().LastGrantID != "" {
				release := scenario.submitAtHome(makeRelease(account.GetRow().LastGrantID, "", 0), nil)
				scenario.WaitForResponses(release)
				scenario.require(release.Response.Released == 1, "%v, expected released=1", release)
			}
		}
	})
}

// See journal/bug-wrong-clocks.md.
func TestAssumptionSuspendThatBothClocksMissCausesNoRefusal(t *testing.T) {
	knownbug.ExpectFailure(t, "false refusal", func(t *testing.T) {
		sale := newLeasedSellOut(t, 0)
		sale.holder = sale.GetCluster().GetBroker(showPool, sale.holder.GetSiteIndex())
		suspended, suspendedAt := sale.ListSiteNodes(sale.holder.GetSiteIndex()), sale.GetTime()
		resume := sale.suspendNodes(suspended)
		sale.RunFor(timing.LeaseDuration + time.Second)
		sale.releaseGrant()
		sale.Partition(suspended)
		for _, id := range suspended {
			sale.SetWallOffset(id, suspendedAt-sale.GetTime())
		}
		resume()
		sale.requireNoRefusalAtHolder()
	})
}

// See journal/bug-relaxed-escrow-tests.md.
func TestKnownBugSoldOutPoolRefusesBesideStoppedBroker(t *testing.T) {
	knownbug.ExpectFailure(t, "expected sold_out", func(t *testing.T) {
		scenario, id, broker := newReportedHold(t, time.Hour)
		scenario.stopShard(broker)
		call := scenario.submitAtHome(makeGrant(scenario.MakeHomedID(scenario.getHome(id)), 1), nil)
		scenario.WaitForResponses(call)
		scenario.require(call.Response.Code == protocol.CodeSoldOut, "%v, expected sold_out", call)
	})
}

// See journal/bug-parked-report-was-no-reply.md.
func TestKnownBugLeasesOutlastACallOnTheSlowestLinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected sold_out", func(t *testing.T) {
		requireRefusalsOnIdleRoutes(t, 0, 1400*time.Millisecond, 1400*time.Millisecond)
	})
}

// See journal/bug-timeouts-under-excess-demand.md.
func TestKnownBugExcessDemandOnVerySlowLinksIsDecided(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "expected no timeout", func(t *testing.T) {
		for seed := range uint64(100) {
			if timeoutCount := countTimeoutsUnderExcessDemand(t, seed, 700*time.Millisecond, 700*time.Millisecond); timeoutCount > 0 {
				t.Fatalf("seed=%d: timeoutCount=%d, expected no timeout", seed, timeoutCount)
			}
		}
	})
}
