package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// grantAtMember makes a shard of site 0 that is not the broker fetch quantity units, and returns the grant's id.
func (scenario *scenario) grantAtMember(quantity int64) string {
	id := scenario.MakeHomedID(scenario.cluster.GetRankedShard(scenario.cluster.GetBroker(showPool, 0), 1))
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(id, quantity))
	return id
}

// releaseAtMember places the pool in site 1. A member of site 0 then sells orderCount orders, whose refills report its
// used units, and releases them all.
func (scenario *scenario) releaseAtMember(orderCount int, quantity int64) {
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("first", 0, 0, 1))
	scenario.RunFor(placementTimeout)
	var ids []string
	for range orderCount {
		ids = append(ids, scenario.grantAtMember(quantity))
	}
	scenario.RunFor(2 * placementTimeout)
	for _, id := range ids {
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "", 0))
	}
}

func TestPlacementCallMovesUnitsReleasedAtMember(t *testing.T) {
	t.Parallel()
	for _, orderCount := range []int{1, 10, 100} {
		t.Run(fmt.Sprintf("orderCount=%d", orderCount), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 60*int64(orderCount))
			scenario.releaseAtMember(orderCount, 20)
			scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("second", 0, 0, 1))
			scenario.expectNoMessagesWhileIdle()
			scenario.expectSitePercents(0, 100)
			scenario.finish()
		})
	}
}

func TestDemandMovesUnitsReleasedAtMember(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 6000)
	scenario.releaseAtMember(100, 20)
	scenario.sellAtSite(1, 20*time.Millisecond, 15*time.Second)
	scenario.expectNoMessagesWhileIdle()
	scenario.expectSitePercents(0, 100)
	scenario.finish()
}

func TestSitesRegainUnitsAfterOneLargeRequest(t *testing.T) {
	t.Parallel()
	const limit, quantity, siteCount = 60000, 24000, 5
	for name, sendRequest := range map[string]func(*scenario){
		"decrease": func(scenario *scenario) {
			scenario.expectCode(protocol.CodeOK, 0, makeAdjustment(scenario.MakeID(0), -quantity))
		},
		"grant": func(scenario *scenario) { scenario.grantAtMember(quantity) },
		"released grant": func(scenario *scenario) {
			id := scenario.MakeID(0)
			scenario.expectCode(protocol.CodeOK, 0, makeGrant(id, quantity))
			scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "", 0))
		},
	} {
		for _, percents := range [][]int64{nil, {10, 70, 10, 10, 0}} {
			t.Run(fmt.Sprintf("%s/percents=%v", name, percents), func(t *testing.T) {
				t.Parallel()
				scenario := newScenario(t, Config{ShardCounts: slices.Repeat([]int{3}, siteCount)}, limit)
				if percents != nil {
					scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("placement", 0, percents...))
				}
				scenario.RunFor(placementTimeout)
				sendRequest(scenario)
				scenario.RunFor(placementTimeout)
				scenario.expectNoMessagesWhileIdle()
				if percents != nil {
					scenario.expectSitePercents(percents...)
				} else {
					units, reserve := scenario.listSiteUnits(), scenario.GetTotals(showPool).GetUnallocated()/siteCount/10
					scenario.require(slices.Min(units) >= reserve, "siteUnits=%v, expected at least reserve=%d in each site", units, reserve)
				}
				scenario.finish()
			})
		}
	}
}

func (scenario *scenario) placeChild(child, id string, siteWeights ...int64) {
	scenario.expectCode(protocol.CodeOK, 0, makePlacement(child, id, scenario.cluster.GetBroker(child, 0), siteWeights...))
	scenario.RunFor(placementTimeout)
}

// expectGrantInCut cuts a site off, and requests quantity units of pool there.
func (scenario *scenario) expectGrantInCut(siteIndex int, pool string, quantity int64) {
	scenario.t.Helper()
	scenario.Partition(scenario.ListSiteNodes(siteIndex))
	scenario.RunFor(placementTimeout)
	call := scenario.submitAtHome(makePoolGrant(scenario.MakeID(siteIndex), pool, quantity), nil)
	scenario.WaitForResponses(call)
	scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a grant", call)
}

func TestCutOffSiteSellsItsPlacedChild(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
		scenario.placeChild("section", "placement", 9, 1)
		scenario.expectNoMessagesWhileIdle()
		scenario.expectGrantInCut(0, "section", 5300)
		scenario.finish()
	})
}

func TestAncestorsFollowThePlacementOfTheirDescendants(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 6000)
	scenario.expectCode(protocol.CodeOK, 0, makeChild("tier", showPool, 6000))
	for _, row := range []string{"front", "back"} {
		request := makeChild(row, "tier", 3000)
		request.Query.Ancestors = append(request.Query.Ancestors, showPool)
		scenario.expectCode(protocol.CodeOK, 0, request)
	}
	scenario.placeChild("front", "first", 1)
	scenario.placeChild("back", "first", 0, 1)
	scenario.expectSitePercents(50, 50, 0)
	scenario.placeChild("tier", "first", 0, 0, 1)
	scenario.expectSitePercents(0, 0, 100)
	scenario.placeChild("tier", "second")
	scenario.expectSitePercents(50, 50, 0)
	scenario.expectGrantInCut(1, "back", 2900)
	scenario.Heal()
	scenario.finish()
}

func TestParentReturnsToEqualSharesWithItsChild(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 6000)
	scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
	scenario.placeChild("section", "first", 1)
	scenario.expectSitePercents(100, 0, 0)
	scenario.placeChild("section", "second")
	scenario.expectSitePercents(33, 33, 33)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("own", 0, 0, 1))
	scenario.placeChild("section", "third", 1)
	scenario.expectSitePercents(0, 100, 0)
	scenario.finish()
}

func TestCutOffSiteSellsAChildThatFollowsItsPlacedSibling(t *testing.T) {
	t.Parallel()
	for parentRaise, quantity := range map[int64]int64{0: 150, 900: 250} {
		for siteIndex := range 3 {
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 6000)
			scenario.expectCode(protocol.CodeOK, 0, makeChild("placed", showPool, 6000))
			scenario.placeChild("placed", "placement", append(make([]int64, siteIndex), 1)...)
			if parentRaise > 0 {
				scenario.expectCode(protocol.CodeOK, 0, makeAdjustment(scenario.MakeID(0), parentRaise))
			}
			scenario.expectCode(protocol.CodeOK, 0, makeChild("automatic", showPool, 900))
			scenario.RunFor(placementTimeout)
			scenario.expectNoMessagesWhileIdle()
			scenario.expectGrantInCut((siteIndex+1)%3, "automatic", quantity)
			scenario.finish()
		}
	}
}

func TestParentRegainsThePlacementOfItsChildAfterALargeRequest(t *testing.T) {
	runSeeds(t, 6, checkParentRegainsUnits)
}

func checkParentRegainsUnits(t *testing.T, seed uint64) {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 6000)
	scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
	scenario.placeChild("section", "placement", 28, 1, 1)
	grant := scenario.expectCode(protocol.CodeOK, 1, makePoolGrant(scenario.MakeID(1), "section", 5000))
	scenario.expectCode(protocol.CodeOK, 1, makeRelease(grant.Request.ID, "", 0))
	scenario.RunFor(2 * placementTimeout)
	scenario.expectSitePercents(93, 3, 3)
	scenario.expectGrantInCut(0, "section", 5000)
	scenario.finish()
}

func TestSitesRegainTheRestOfAParentAfterALargeRequest(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("placed", showPool, 100))
		scenario.expectCode(protocol.CodeOK, 0, makeChild("automatic", showPool, 5900))
		scenario.placeChild("placed", "placement", 1)
		grant := scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(scenario.MakeID(0), "automatic", 5500))
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(grant.Request.ID, "", 0))
		scenario.RunFor(2 * placementTimeout)
		scenario.expectNoMessagesWhileIdle()
		scenario.expectGrantInCut(1, "automatic", 800)
		scenario.finish()
	})
}

// The placed child's limit leaves the parent's other children 0 or 100 units.
func TestOversubscribedParentFollowsTheDemandForAnAutomaticChild(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("placed", showPool, 6000-100*int64(seed%2)))
		scenario.expectCode(protocol.CodeOK, 0, makeChild("automatic", showPool, 6000))
		scenario.placeChild("placed", "placement", 1)
		scenario.sellChild("automatic", 20*time.Millisecond)
		scenario.expectNoMessagesWhileIdle()
		scenario.expectGrantInCut(1, "automatic", 4000)
		scenario.finish()
	})
}

func TestSoldOutSiblingLeavesTheParentToAPlacedChild(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("placed", showPool, 5700))
		scenario.expectCode(protocol.CodeOK, 0, makeChild("automatic", showPool, 300))
		scenario.placeChild("placed", "placement", 1)
		scenario.sellChild("automatic", 20*time.Millisecond)
		scenario.expectGrantInCut(0, "placed", 5200)
		scenario.finish()
	})
}

// sellChild requests 2 units in site 1 at each arrival for 10 s.
func (scenario *scenario) sellChild(child string, meanInterval time.Duration) {
	scenario.runArrivals(meanInterval, 10*time.Second, func() *Call {
		return scenario.SubmitUntilFinal(1, makePoolGrant(scenario.MakeID(1), child, 2), nil)
	})
}

// startSaleBesidePlacedChild places half of the pool in site 0 as "placed". Site 1 then sells about 400 units of "automatic".
func startSaleBesidePlacedChild(t *testing.T) *scenario {
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 6000)
	for _, child := range []string{"placed", "automatic"} {
		scenario.expectCode(protocol.CodeOK, 0, makeChild(child, showPool, 3000))
	}
	scenario.placeChild("placed", "placement", 1)
	scenario.sellChild("automatic", 50*time.Millisecond)
	return scenario
}

func TestParentServesAPlacedChildAndOneThatFollowsDemand(t *testing.T) {
	t.Parallel()
	scenario := startSaleBesidePlacedChild(t)
	scenario.expectGrantInCut(0, "placed", 2500)
	scenario.expectGrantInCut(1, "automatic", 2000)
	scenario.finish()
}

// A leader's first use of a placed child has the same effect on the parent as these calls.
func TestFrequentCallsOfAChildDoNotPostponeTheRoundsOfItsParent(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 6000)
	scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
	for index := range 30 {
		scenario.expectCode(protocol.CodeOK, 0, makePlacement("section", fmt.Sprint("first-", index), scenario.cluster.GetBroker("section", 0), 1))
		scenario.RunFor(100 * time.Millisecond)
	}
	scenario.expectSitePercents(100, 0, 0)
	scenario.placeChild("section", "last", 0, 1)
	scenario.expectNoMessagesWhileIdle()
	scenario.expectSitePercents(0, 100, 0)
	scenario.finish()
}

// See journal/bug-parent-ignores-placement-of-children.md.
func TestKnownBugSalesOfASiblingLowerTheShareOfAPlacedChild(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rights_unreachable", func(t *testing.T) {
		scenario := startSaleBesidePlacedChild(t)
		scenario.sellChild("automatic", 10*time.Millisecond)
		scenario.expectGrantInCut(0, "placed", 2500)
	})
}

// See journal/bug-parent-ignores-placement-of-children.md.
func TestKnownBugSoldOutChildKeepsAShareOfItsParent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rights_unreachable", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 6000)
		for _, child := range []string{"first", "second"} {
			scenario.expectCode(protocol.CodeOK, 0, makeChild(child, showPool, 3000))
		}
		scenario.placeChild("first", "placement", 1)
		scenario.placeChild("second", "placement", 0, 1)
		scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(scenario.MakeID(0), "first", 3000))
		scenario.sellChild("second", 50*time.Millisecond)
		scenario.expectGrantInCut(1, "second", 2400)
	})
}

func TestParentReturnsToEqualSharesAfterTheDeletionOfItsPlacedChild(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
		scenario.placeChild("section", "placement", 1)
		scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion("section", "deletion", false))
		scenario.RunFor(placementTimeout)
		scenario.expectNoMessagesWhileIdle()
		scenario.expectSitePercents(33, 33, 33)
		scenario.finish()
	})
}

// newWeightedParentScenario creates the pool and its child "automatic" with 80% in site 1. The child "placed" has 100 units in site 0.
func newWeightedParentScenario(t *testing.T, limit int64) *scenario {
	scenario, siteWeights := newEmptyScenario(t, Config{ShardCounts: []int{3, 3, 3}}), []int64{1, 8, 1}
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
		Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: limit, Query: &protocol.Query{SiteWeights: siteWeights},
	})
	sibling := makeChild("automatic", showPool, limit-100)
	sibling.Query.SiteWeights = siteWeights
	scenario.expectCode(protocol.CodeOK, 0, sibling)
	scenario.expectCode(protocol.CodeOK, 0, makeChild("placed", showPool, 100))
	scenario.placeChild("placed", "placement", 1)
	return scenario
}

func TestDeletionOfAPlacedChildKeepsTheCreationWeightsOfItsParent(t *testing.T) {
	t.Parallel()
	scenario := newWeightedParentScenario(t, 6000)
	scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion("placed", "deletion", false))
	scenario.RunFor(placementTimeout)
	scenario.expectGrantInCut(1, "automatic", 4000)
	scenario.finish()
}

func TestParentKeepsItsCreationWeightsUntilItsOwnPlacementCall(t *testing.T) {
	t.Parallel()
	scenario := newWeightedParentScenario(t, 6000)
	scenario.placeChild("placed", "second")
	scenario.expectSitePercents(10, 80, 10)
	scenario.placeChild(showPool, "own")
	scenario.expectSitePercents(33, 33, 33)
	scenario.finish()
}

// See journal/bug-placed-child-ends-creation-weights.md.
func TestKnownBugRecoveredOriginLacksTheCreationWeightsOfAParent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rights_unreachable", func(t *testing.T) {
		scenario := newWeightedParentScenario(t, 6000)
		scenario.replaceSite(scenario.cluster.GetOrigin(showPool).GetSiteIndex())
		scenario.settleFromHistory()
		scenario.placeChild("placed", "second")
		scenario.expectGrantInCut(1, "automatic", 4000)
	})
}

// The order counts as a demand of 234 units, which is below a first round's 375.
func TestLargeRequestBesideAPlacedChildKeepsTheCreationWeightsOfItsParent(t *testing.T) {
	t.Parallel()
	scenario := newWeightedParentScenario(t, 60000)
	scenario.expectCode(protocol.CodeOK, 2, makePoolGrant(scenario.MakeID(2), "automatic", 7000))
	scenario.RunFor(2 * placementTimeout)
	scenario.expectSitePercents(10, 80, 10)
	scenario.finish()
}

func TestRaiseOfAParentFollowsItsPlacedChild(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		scenario, siteIndex := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 3000), int(seed%3)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
		scenario.placeChild("section", "placement", append(make([]int64, siteIndex), 1)...)
		scenario.expectCode(protocol.CodeOK, 0, makeAdjustment(scenario.MakeID(0), 3000))
		scenario.expectNoMessagesWhileIdle()
		scenario.expectGrantInCut(siteIndex, "section", 5500)
		scenario.finish()
	})
}

// The rows are too small to be spread in a site, so the parent's brokers have no units of most of them.
func TestParentFollowsTheRaisesOfItsPlacedChildren(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		const rowCount, rowLimit = 10, 30
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 2*rowCount*rowLimit)
		for index := range rowCount {
			row := fmt.Sprint("row-", index)
			scenario.expectCode(protocol.CodeOK, 0, makeChild(row, showPool, rowLimit))
			scenario.expectCode(protocol.CodeOK, 0, makePlacement(row, "placement", scenario.cluster.GetBroker(row, 0), 0, 1))
		}
		scenario.RunFor(placementTimeout)
		for index := range rowCount {
			raise := makeAdjustment(scenario.MakeID(0), rowLimit)
			raise.Pool = fmt.Sprint("row-", index)
			scenario.expectCode(protocol.CodeOK, 0, raise)
		}
		scenario.expectNoMessagesWhileIdle()
		scenario.expectSitePercents(0, 100, 0)
		scenario.finish()
	})
}

func TestAddedSiteGetsTheParentOfItsPlacedChild(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("tier", showPool, 6000))
		row := makeChild("row", "tier", 6000)
		row.Query.Ancestors = append(row.Query.Ancestors, showPool)
		scenario.expectCode(protocol.CodeOK, 0, row)
		scenario.AddSite(3)
		scenario.finishGrowth()
		scenario.placeChild("row", "placement", 1, 0, 9)
		scenario.expectSitePercents(10, 0, 90)
		scenario.expectNoMessagesWhileIdle()
		scenario.expectGrantInCut(2, "row", 5300)
		scenario.finish()
	})
}

func TestSurplusOfAParentFollowsItsPlacedChild(t *testing.T) {
	runSeeds(t, 9, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
		percents := []int64{20, 20, 20}
		percents[seed%3] = 60
		scenario.placeChild("section", "placement", percents...)
		scenario.replaceSite(int(seed / 3 % 3))
		scenario.RunFor(2 * placementTimeout)
		scenario.settleFromHistory()
		scenario.expectNoMessagesWhileIdle()
		scenario.expectSitePercents(percents...)
		scenario.finish()
	})
}
