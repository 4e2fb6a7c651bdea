package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// onSale describes one show's traffic. Each rate is attempts per second at the site of that index.
type onSale struct {
	name          string
	shardsPerSite int
	limit         int64
	// rates applies for the first half of duration, and laterRates, unless nil, for the second.
	rates, laterRates []float64
	duration          time.Duration
	// The limits apply to the p99 of attempts before the sell-out, of refusals from 1 s after it, and of releases.
	maxGrantWait, maxRefusalWait, maxReleaseWait time.Duration
}

// idSource returns the function that makes the ids of a scenario's attempts.
type idSource func(*scenario) func(siteIndex int) string

func makeHashedIDs(scenario *scenario) func(siteIndex int) string { return scenario.MakeID }

const (
	localWait  = 10 * time.Millisecond
	remoteWait = 200 * time.Millisecond
	// releaseWait allows a search for a grant request and an inter-site round trip, and movedReleaseWait a
	// search at the site that the demand has left.
	releaseWait      = 350 * time.Millisecond
	movedReleaseWait = time.Second
	// maxMessagesPerAttempt is exceeded if units circulate between a broker and its shards.
	maxMessagesPerAttempt = 5
	minReleaseCount       = 500
)

var onSales = []onSale{
	{"unannounced hot show", 3, 30000, []float64{4000, 0, 0, 0, 0}, nil, 6 * time.Second, localWait, localWait, releaseWait},
	{"unannounced hot show on 100 shards", 20, 60000, []float64{8000, 0, 0, 0, 0}, nil, 5 * time.Second, localWait, localWait, releaseWait},
	{"hot spot moves before the sell-out", 3, 48000, []float64{4000, 0, 0, 0, 0}, []float64{0, 0, 0, 0, 4000}, 6 * time.Second, remoteWait, localWait, movedReleaseWait},
	{"hot spot moves after the sell-out", 3, 8000, []float64{2000, 0, 0, 0, 0}, []float64{0, 0, 0, 0, 2000}, 5 * time.Second, localWait, remoteWait, movedReleaseWait},
	{"even demand", 3, 30000, []float64{800, 800, 800, 800, 800}, nil, 6 * time.Second, localWait, localWait, releaseWait},
	{"uneven demand", 3, 30000, []float64{3000, 600, 300, 100, 20}, nil, 6 * time.Second, remoteWait, localWait, releaseWait},
	{"slow even demand on 100 shards", 20, 10000, []float64{300, 300, 300, 300, 300}, nil, 6 * time.Second, remoteWait, localWait, releaseWait},
	{"small pool", 3, 500, []float64{100, 100, 100, 100, 100}, nil, 5 * time.Second, remoteWait, localWait, releaseWait},
}

// TestOnSaleWaits holds the rebalancing and release policies to their waits, in simulated time. -seed selects
// another random sequence.
func TestOnSaleWaits(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for _, sale := range onSales {
		t.Run(sale.name, func(t *testing.T) {
			t.Parallel()
			var total onSaleResult
			// The p99 of a few releases is their maximum, so a small pool takes many seeds.
			for seed := (*firstSeed - 1) * 1000; len(total.releases) < minReleaseCount; seed++ {
				result := measureOnSale(t, seed, sale, makeHashedIDs)
				total = onSaleResult{append(total.withUnits, result.withUnits...), append(total.refusals, result.refusals...), append(total.releases, result.releases...)}
			}
			grantP99, refusalP99, releaseP99 := getWaitQuantile(total.withUnits, 0.99), getWaitQuantile(total.refusals, 0.99), getWaitQuantile(total.releases, 0.99)
			t.Logf("p99: withUnits=%v refusals=%v releases=%v", grantP99.Round(100*time.Microsecond), refusalP99.Round(100*time.Microsecond), releaseP99.Round(time.Millisecond))
			if grantP99 > sale.maxGrantWait || refusalP99 > sale.maxRefusalWait || releaseP99 > sale.maxReleaseWait {
				t.Errorf("expected at most withUnits=%v refusals=%v releases=%v", sale.maxGrantWait, sale.maxRefusalWait, sale.maxReleaseWait)
			}
		})
	}
}

type onSaleResult struct{ withUnits, refusals, releases []*Call }

func measureOnSale(t *testing.T, seed uint64, sale onSale, ids idSource) onSaleResult {
	config := Config{Seed: seed, ShardCounts: slices.Repeat([]int{sale.shardsPerSite}, len(sale.rates)), DiskLatency: 400 * time.Microsecond}
	scenario := newScenario(t, config, sale.limit)
	scenario.Heal()
	scenario.RunFor(progressDelay)
	before := scenario.GetStatistics()
	attempts, releases := scenario.runOnSale(sale, ids(scenario))

	refusals := selectCalls(attempts, protocol.CodeSoldOut)
	scenario.require(len(refusals) > 0, "the show did not sell out")
	soldOutAt := refusals[0].Start
	withUnits := slices.DeleteFunc(slices.Clone(attempts), func(call *Call) bool { return call.Start >= soldOutAt })
	refusals = slices.DeleteFunc(refusals, func(call *Call) bool { return call.Start < soldOutAt+time.Second })
	after := scenario.GetStatistics()
	countEvents := func(name string) uint64 { return after["event: "+name] - before["event: "+name] }
	messagesPerAttempt := float64(countEvents("rebalance message")) / float64(len(attempts))
	t.Logf("seed=%d: releases=%d handedOff=%d published=%d messagesPerAttempt=%.2f",
		seed, len(releases), countEvents("handed-off release"), countEvents("invalidating release"), messagesPerAttempt)
	scenario.require(messagesPerAttempt <= maxMessagesPerAttempt, "expected at most maxMessagesPerAttempt=%v", maxMessagesPerAttempt)
	scenario.finish()
	return onSaleResult{withUnits, refusals, releases}
}

// runOnSale sends Poisson attempts in mixed quantities, and releases a tenth of the grants.
func (scenario *scenario) runOnSale(sale onSale, makeID func(siteIndex int) string) (attempts, releases []*Call) {
	random, endAt := scenario.GetRandom(), scenario.GetTime()+sale.duration
	quantities := []int64{1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 4, 4, 4, 4, 4, 6, 6}
	sendAttempt := func(siteIndex int) *Call {
		return scenario.SubmitUntilFinal(siteIndex, makeGrant(makeID(siteIndex), drawElement(random, quantities)), func(grant *Call) {
			delay := drawUniform(random, 500*time.Millisecond, 4*time.Second)
			if grant.Response.Code == protocol.CodeOK && drawBool(random, 0.1) && scenario.GetTime()+delay < endAt-time.Second {
				scenario.Schedule(delay, func() {
					releases = append(releases, scenario.SubmitUntilFinal(siteIndex, makeRelease(grant.Request.ID, "", 0), nil))
				})
			}
		})
	}
	for _, rates := range [][]float64{sale.rates, sale.laterRates} {
		if rates == nil {
			rates = sale.rates
		}
		var totalRate float64
		for _, rate := range rates {
			totalRate += rate
		}
		for halfEndAt := scenario.GetTime() + sale.duration/2; scenario.GetTime() < halfEndAt && scenario.GetError() == nil; {
			siteIndex := 0
			for remaining := random.Float64()*totalRate - rates[0]; remaining >= 0; remaining -= rates[siteIndex] {
				siteIndex++
			}
			attempts = append(attempts, sendAttempt(siteIndex))
			scenario.RunFor(drawExponential(random, time.Duration(float64(time.Second)/totalRate)))
		}
	}
	scenario.WaitForResponses(slices.Concat(attempts, releases)...)
	return attempts, releases
}

func TestDrainedSitesTakeBackTheirShare(t *testing.T) {
	t.Parallel()
	const limit, siteCount = 20000, 5
	scenario := newScenario(t, Config{ShardCounts: slices.Repeat([]int{3}, siteCount)}, limit)
	getSiteUnits := func(siteIndex int) (units int64) {
		for index := range 3 {
			units += scenario.GetFreeUnits(topology.MakeShardID(siteIndex, index), showPool)
		}
		return units
	}
	scenario.runArrivals(250*time.Microsecond, 600*time.Millisecond, func() *Call {
		return scenario.SubmitUntilFinal(0, makeGrant(scenario.MakeID(0), 3), nil)
	})
	equalShare := scenario.GetTotals(showPool).GetUnallocated() / siteCount
	scenario.require(getSiteUnits(1) < equalShare/8, "site=1 has units=%d, expected the burst to drain it", getSiteUnits(1))
	scenario.waitForQuiescence()
	scenario.RunFor(5 * time.Second)
	for siteIndex := range siteCount {
		scenario.require(getSiteUnits(siteIndex) >= equalShare/8, "site=%d has units=%d, expected a part of equalShare=%d", siteIndex, getSiteUnits(siteIndex), equalShare)
	}
	scenario.finish()
}

// After a failover, a lease invalidation cannot finish until the old term's leases have expired. Starting
// one earlier would keep every request that could fit waiting until then.
func TestFailoverDoesNotLetAnInvalidationStallRefusals(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		for failedIndex := range 3 {
			scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 3)
			grant := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 3))
			failed, gateway := topology.MakeNodeID(0, failedIndex), topology.MakeNodeID(0, (failedIndex+1)%3)
			scenario.Schedule(time.Second, func() { scenario.Crash(failed) })
			// Too few grant requests for a search, and none that matches.
			scenario.Schedule(1450*time.Millisecond, func() { scenario.Submit(gateway, makeRelease(grant.Request.ID, "", 0), nil) })
			electedAt := scenario.GetTime() + 1450*time.Millisecond
			requests := scenario.runArrivals(40*time.Millisecond, 4*time.Second, func() *Call {
				return scenario.Submit(gateway, makeGrant(scenario.MakeID(0), 2), nil)
			})
			requests = slices.DeleteFunc(requests, func(call *Call) bool { return call.Start < electedAt })
			scenario.require(getWaitQuantile(requests, 1) <= 300*time.Millisecond, "failedIndex=%d: a grant request waited %v", failedIndex, getWaitQuantile(requests, 1))
			scenario.expectUnits(2, 0)
			scenario.finish()
		}
	})
}
