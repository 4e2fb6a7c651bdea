package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// endgame describes the sale of one pool's last units under even demand at five sites.
type endgame struct {
	shardsPerSite, unitCount, attemptsPerSecond int
	// isScattered sells and releases every unit first, which leaves the units in every site.
	isScattered bool
}

var endgameQuantities = []int64{1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 4, 4, 4, 4, 4, 4, 6}

const meanEndgameQuantity = 2.8

// BenchmarkEndgame logs the distribution of the refusals' p99 over -seeds seeds. One seed is not
// enough for a comparison, because the p99 varies tenfold between seeds.
func BenchmarkEndgame(b *testing.B) {
	for _, sale := range []endgame{{40, 600, 200, true}, {3, 600, 200, true}, {10, 3000, 2000, false}, {10, 200, 50, false}} {
		b.Run(fmt.Sprintf("shards=%d,units=%d", sale.shardsPerSite, sale.unitCount), func(b *testing.B) {
			var waits []time.Duration
			for index := range longtest.SampleSeeds(max(1, *seedCount)) {
				waits = append(waits, getWaitQuantile(runEndgame(b, *firstSeed+index, sale), 0.99).Truncate(time.Millisecond))
			}
			slices.Sort(waits)
			b.Logf("refusal p99: min=%v median=%v max=%v", waits[0], waits[(len(waits)-1)/2], waits[len(waits)-1])
		})
	}
}

// Units that circulate between brokers can be neither sold nor counted as gone, which delays refusals.
func TestLastUnitsDoNotCirculateBetweenSites(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const seedCount, limit = 40, 500 * time.Millisecond
	var longWaits []time.Duration
	for seed := range uint64(seedCount) {
		if wait := getWaitQuantile(runEndgame(t, 1+seed, endgame{3, 600, 200, true}), 0.99); wait > limit {
			longWaits = append(longWaits, wait)
		}
	}
	if len(longWaits) > seedCount/20 {
		t.Errorf("refusal p99s=%v exceed limit=%v, expected that in at most 5%% of seedCount=%d", longWaits, limit, seedCount)
	}
}

// runEndgame sends attempts until about 1 s after the sell-out, and returns the refused ones.
func runEndgame(tb testing.TB, seed uint64, sale endgame) []*Call {
	tb.Helper()
	scenario := &scenario{t: tb, Simulator: New(Config{Seed: seed, ShardCounts: slices.Repeat([]int{sale.shardsPerSite}, soldOutSiteCount)})}
	scenario.WaitUntilReady()
	scenario.Execute(0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: int64(sale.unitCount)})
	scenario.randomizeTimerPhases()
	scenario.RunFor(2 * time.Second)
	if sale.isScattered {
		scenario.scatterUnits(sale.unitCount)
	}
	sellOutSeconds := float64(sale.unitCount) / meanEndgameQuantity / float64(sale.attemptsPerSecond)
	duration := time.Duration(sellOutSeconds*float64(time.Second)) + time.Second
	calls := scenario.runArrivals(time.Second/time.Duration(sale.attemptsPerSecond), duration, func() *Call {
		siteIndex := scenario.drawSite()
		return scenario.SubmitUntilFinal(siteIndex, makeGrant(scenario.MakeID(siteIndex), drawElement(scenario.GetRandom(), endgameQuantities)), nil)
	})
	return selectCalls(calls, protocol.CodeSoldOut)
}

// scatterUnits grants unitCount single units of showPool at random shards, and releases them there.
func (simulator *Simulator) scatterUnits(unitCount int) {
	var grants, releases []*Call
	for range unitCount {
		siteIndex := simulator.drawSite()
		grants = append(grants, simulator.SubmitUntilFinal(siteIndex, makeGrant(simulator.MakeID(siteIndex), 1), nil))
		simulator.RunFor(time.Millisecond)
	}
	simulator.WaitForResponses(grants...)
	simulator.RunFor(4 * time.Second) // The leases expire, so that the releases stay in their sites.
	for _, grant := range grants {
		releases = append(releases, simulator.SubmitUntilFinal(grant.node.GetSiteIndex(), makeRelease(grant.Request.ID, "", 0), nil))
	}
	simulator.WaitForResponses(releases...)
	simulator.RunFor(time.Second)
}

// randomizeTimerPhases gives the nodes' timers unrelated phases, as those of separate machines have.
func (simulator *Simulator) randomizeTimerPhases() {
	for _, id := range simulator.GetCluster().ListNodes() {
		simulator.nodes[id].clock.baseReading += drawUniform(simulator.GetRandom(), 0, time.Second)
		simulator.nodes[id].process.requestIteration()
	}
}
