package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func makeChoice(id string, minQuantity, quantity int64, pools ...string) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: pools[0], Cart: &protocol.Cart{MinQuantity: minQuantity}}
	for _, pool := range pools {
		request.Cart.Items = append(request.Cart.Items, protocol.Item{Pool: pool, Quantity: quantity})
	}
	return request
}

func (scenario *scenario) expectChosen(pool string, quantity int64, request protocol.Request) *Call {
	scenario.t.Helper()
	call := scenario.expectCode(protocol.CodeOK, 0, request)
	scenario.require(call.Response.Grant.Pool == pool && call.Response.Grant.Quantity == quantity, "%v has grant=%+v, expected %d of pool=%q", call, call.Response.Grant, quantity, pool)
	return call
}

func TestChoiceTakesTheFirstPoolWithTheMostUnits(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: 40 * time.Millisecond, MaxRoundTrip: 40 * time.Millisecond}, 100)
	scenario.createPoolAt(1, "front", 7)
	scenario.createPoolAt(0, "back", 6)
	scenario.expectCode(protocol.CodeOK, 0, makeSaleCall(protocol.OperationClosePool, showPool, "close", scenario.cluster.GetOrigin(showPool)))
	choose := func(minQuantity int64) protocol.Request {
		return makeChoice(scenario.MakeID(0), minQuantity, 4, "absent", showPool, "front", "back")
	}
	first := scenario.expectChosen("front", 4, choose(4))
	scenario.expectChosen("back", 4, choose(2))
	scenario.expectCode(protocol.CodeSoldOut, 0, choose(4))
	scenario.expectChosen("front", 3, choose(2))
	scenario.expectRefusal(protocol.CodeSoldOut, "back", makeChoice(scenario.MakeID(0), 3, 4, "back"))
	scenario.expectChosen("back", 2, choose(1))
	scenario.expectRefusal(protocol.CodePoolClosed, showPool, makeChoice(scenario.MakeID(0), 1, 1, "absent", showPool))
	scenario.expectRefusal(protocol.CodePoolNotFound, "absent", makeChoice(scenario.MakeID(0), 1, 1, "absent", "missing"))
	scenario.expectCode(protocol.CodeIDConflict, 0, makeChoice(first.Request.ID, 4, 4, "absent", showPool, "back", "front"))
	scenario.expectCode(protocol.CodeIDConflict, 0, makePoolGrant(first.Request.ID, "front", 4))
	scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion("front", "a", true))
	scenario.expectReplays([]*Call{first})
	scenario.finish()
}

func TestChoiceSellsWhatIsReachableInACut(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3, 3}}, 0)
	pools := make([]string, protocol.MaxChoices/2)
	for index := range pools {
		pools[index] = fmt.Sprint("row-", index)
		scenario.createPoolAt(2, pools[index], 4)
	}
	scenario.createPoolAt(1, "reachable", 3)
	scenario.Partition(scenario.ListSiteNodes(2))
	pools = append(pools, "reachable")
	home := scenario.GetLeader(0)
	call := scenario.submitOnce(home, makeChoice(scenario.MakeShardID(0), 2, 4, pools...))
	scenario.require(call.Response.Code == protocol.CodeOK && call.Response.Grant.Pool == "reachable" && call.Response.Grant.Quantity == 3, "%v has grant=%+v", call, call.Response.Grant)
	call = scenario.submitOnce(home, makeChoice(scenario.MakeShardID(0), 2, 4, pools...))
	scenario.require(call.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", call)
	scenario.finish()
}

// sellEverySeatByChoices returns the p95 of the waits.
func sellEverySeatByChoices(t *testing.T, seed uint64) time.Duration {
	const roundTrip, sectionLimit = 150 * time.Millisecond, 200
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 10_000)
	sections := make([]string, 8)
	for index := range sections {
		sections[index] = fmt.Sprint("section-", index)
		scenario.expectCode(protocol.CodeOK, 0, makeChild(sections[index], showPool, sectionLimit))
	}
	calls := scenario.runArrivals(5*time.Millisecond, 5*time.Second, func() *Call {
		home := scenario.cluster.GetBroker(sections[0], scenario.drawSite())
		return scenario.submitAtHome(makeChoice(scenario.MakeShardID(home), 1, drawUniform[int64](scenario.random, 1, 4), sections...), nil)
	})
	scenario.expectUnits(int64(len(sections)*sectionLimit), 0)
	longestWait := getWaitQuantile(calls, 1)
	scenario.require(longestWait <= time.Second, "longestWait=%v, expected at most 1s", longestWait)
	scenario.finish()
	return getWaitQuantile(calls, 0.95)
}

func TestChoicesSellEverySeat(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) { sellEverySeatByChoices(t, seed) })
}

// A seed's p95 exceeds two round trips in about 1% of seeds. From that rate up, one outlier in 32 seeds is a stricter
// limit than none in 4: see journal/orders.md.
func TestChoicesBoundTheirP95Wait(t *testing.T) {
	t.Parallel()
	const fullSeedCount, maxWait, maxOutlierWait, maxMeanWait = 32, 300 * time.Millisecond, 450 * time.Millisecond, 250 * time.Millisecond
	seedCount := longtest.SelectSweep(uint64(1), fullSeedCount)
	var waitSum time.Duration
	var outlierSeeds []uint64
	for seed := range seedCount {
		wait := sellEverySeatByChoices(t, seed)
		if waitSum += wait; wait > maxWait {
			outlierSeeds = append(outlierSeeds, seed)
		}
		if wait > maxOutlierWait {
			t.Errorf("seed=%d has a p95 of wait=%v, expected at most %v", seed, wait, maxOutlierWait)
		}
	}
	if maxOutlierCount := int(seedCount / fullSeedCount); len(outlierSeeds) > maxOutlierCount {
		t.Errorf("the p95 exceeds maxWait=%v in outlierSeeds=%v of seedCount=%d, expected at most %d seeds", maxWait, outlierSeeds, seedCount, maxOutlierCount)
	}
	if meanWait := waitSum / fullSeedCount; seedCount == fullSeedCount && meanWait > maxMeanWait {
		t.Errorf("the p95 has meanWait=%v over seedCount=%d, expected at most %v", meanWait, seedCount, maxMeanWait)
	}
}
