package sim

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// soldOutSale describes even demand at five sites for many shows, of which the most popular have sold out.
type soldOutSale struct {
	shardsPerSite, showCount, soldOutCount int
	// rate is the attempts per second for all shows. Each show's part follows Zipf's law.
	rate float64
	// releaseFraction is the releases per attempt.
	releaseFraction float64
	duration        time.Duration
	// crashesBroker cuts the power of a broker of the most popular show when the measurement starts.
	crashesBroker bool
}

// soldOutResult covers the calls that started during soldOutSale.duration.
type soldOutResult struct {
	// packetRate and fsyncRate are per node and second.
	packetRate, fsyncRate     float64
	grants, resales, refusals []*Call
	releases                  []*Call
}

const (
	soldOutSiteCount = 5
	soldOutWarmUp    = 2 * time.Second
	zipfExponent     = 0.8
	// unitsPerShard is the smallest part of a new pool that every shard gets in advance.
	unitsPerShard = 20
)

var partySizes = []int64{1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 4, 4, 4, 4, 4, 6, 6}

func TestPacketsDoNotGrowWithSoldOutShows(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const maxPacketRatio, maxFsyncRatio = 1.9, 1.25
	sale := soldOutSale{shardsPerSite: 6, showCount: 40, rate: 1500, duration: time.Second}
	open := runSoldOutSale(t, sale)
	sale.soldOutCount = sale.showCount
	soldOut := runSoldOutSale(t, sale)
	t.Logf("\nopen: %v\nsold out: %v", open, soldOut)
	if soldOut.packetRate > maxPacketRatio*open.packetRate || soldOut.fsyncRate > maxFsyncRatio*open.fsyncRate {
		t.Errorf("expected at most maxPacketRatio=%v and maxFsyncRatio=%v", maxPacketRatio, maxFsyncRatio)
	}
	if p90 := getWaitQuantile(soldOut.refusals, 0.9); p90 > localWait {
		t.Errorf("refusals have p90=%v, expected at most %v", p90, localWait)
	}
}

// Lease invalidations that start before the failure is detected wait for the failed broker's leases to end.
func TestFailoverWithManySoldOutShows(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	result := runSoldOutSale(t, soldOutSale{
		shardsPerSite: 4, showCount: 20, soldOutCount: 20, rate: 600, releaseFraction: 0.03, duration: 3 * time.Second, crashesBroker: true,
	})
	maxWait := getWaitQuantile(slices.Concat(result.refusals, result.resales), 1)
	t.Logf("maxWait=%v", maxWait)
	if maxWait >= time.Second {
		t.Errorf("a grant request waited maxWait=%v, expected under 1s", maxWait)
	}
}

// BenchmarkSoldOutShows logs the figures of journal/sold-out-cost.md. One row takes up to several minutes.
func BenchmarkSoldOutShows(b *testing.B) {
	for _, shardsPerSite := range []int{3, 40} {
		for _, soldOutCount := range []int{0, 1, 8, 50, 400} {
			for _, releaseFraction := range []float64{0, 0.01, 0.1} {
				b.Run(fmt.Sprintf("shards=%d,soldOut=%d,releases=%v", shardsPerSite, soldOutCount, releaseFraction), func(b *testing.B) {
					b.Log(runSoldOutSale(b, soldOutSale{
						shardsPerSite: shardsPerSite, showCount: 400, soldOutCount: soldOutCount,
						rate: 20_000, releaseFraction: releaseFraction, duration: 3 * time.Second,
					}))
				})
			}
		}
	}
}

func (result soldOutResult) String() string {
	formatWaits := func(calls []*Call) string {
		if len(calls) == 0 {
			return "none"
		}
		getMillis := func(quantile float64) float64 { return getWaitQuantile(calls, quantile).Seconds() * 1000 }
		return fmt.Sprintf("%.1f/%.0f/%.0f", getMillis(0.5), getMillis(0.9), getMillis(0.99))
	}
	return fmt.Sprintf("packetRate=%.0f fsyncRate=%.0f; p50/p90/p99 in ms: grants=%s resales=%s refusals=%s releases=%s",
		result.packetRate, result.fsyncRate, formatWaits(result.grants), formatWaits(result.resales), formatWaits(result.refusals), formatWaits(result.releases))
}

func getShowName(rank int) string { return fmt.Sprintf("show-%d", rank) }

func (simulator *Simulator) submitShowGrant(id string, rank int, quantity int64) *Call {
	request := makeGrant(id, quantity)
	request.Pool = getShowName(rank)
	return simulator.SubmitUntilFinal(simulator.getHome(id).GetSiteIndex(), request, nil)
}

// sellOutShows creates the shows, and grants every unit of the sold-out ones, some at each shard. It
// returns the grants that the sale is to release.
func (simulator *Simulator) sellOutShows(sale soldOutSale, rates []float64) (releasable []*Call) {
	shards, random := simulator.GetCluster().ListShards(), simulator.GetRandom()
	var calls []*Call
	unsoldUnits := make([]int64, len(rates))
	for rank, rate := range rates {
		limit := int64(2*unitsPerShard*len(shards)) + int64(rate*sale.releaseFraction*(soldOutWarmUp+sale.duration).Seconds()*4)
		if rank >= sale.soldOutCount {
			limit = max(60_000, int64(200*rate))
		}
		unsoldUnits[rank] = limit - int64(len(shards))*unitsPerShard/2
		calls = append(calls, simulator.SubmitUntilFinal(0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: getShowName(rank), Quantity: limit}, nil))
	}
	simulator.WaitForResponses(calls...)
	simulator.RunFor(time.Second)
	for rank, rate := range rates {
		for range int(rate*sale.releaseFraction*(soldOutWarmUp+sale.duration).Seconds() + random.Float64()) {
			quantity := drawElement(random, partySizes)
			unsoldUnits[rank] -= quantity
			releasable = append(releasable, simulator.submitShowGrant(simulator.MakeID(simulator.drawSite()), rank, quantity))
		}
		simulator.RunFor(time.Millisecond)
	}
	simulator.WaitForResponses(releasable...)
	for _, shard := range shards {
		for rank := range sale.soldOutCount {
			calls = append(calls, simulator.submitShowGrant(simulator.MakeHomedID(shard), rank, unitsPerShard/2))
		}
	}
	simulator.WaitForResponses(calls...)
	simulator.RunFor(time.Second)
	for rank := range sale.soldOutCount {
		calls = append(calls, simulator.submitShowGrant(simulator.MakeID(simulator.drawSite()), rank, unsoldUnits[rank]))
	}
	simulator.WaitForResponses(calls...)
	simulator.RunFor(4 * time.Second)
	return releasable
}

func runSoldOutSale(tb testing.TB, sale soldOutSale) (result soldOutResult) {
	tb.Helper()
	simulator := New(Config{Seed: *firstSeed, ShardCounts: slices.Repeat([]int{sale.shardsPerSite}, soldOutSiteCount), SkipsStateChecks: !sale.crashesBroker})
	simulator.WaitUntilReady()
	random, nodes := simulator.GetRandom(), simulator.GetCluster().ListNodes()
	simulator.randomizeTimerPhases()
	simulator.RunFor(3 * time.Second)
	rates, cumulativeWeights := make([]float64, sale.showCount), make([]float64, sale.showCount)
	var totalWeight float64
	for rank := range rates {
		totalWeight += math.Pow(float64(rank+1), -zipfExponent)
		cumulativeWeights[rank] = totalWeight
	}
	for rank := range rates {
		rates[rank] = sale.rate * math.Pow(float64(rank+1), -zipfExponent) / totalWeight
	}
	soldOutNames := listShowNames(sale.soldOutCount)
	for _, grant := range simulator.sellOutShows(sale, rates) {
		delay := drawUniform(random, 0, soldOutWarmUp+sale.duration)
		simulator.Schedule(delay, func() {
			release := simulator.SubmitUntilFinal(grant.node.GetSiteIndex(), makeRelease(grant.Request.ID, "", 0), nil)
			if delay >= soldOutWarmUp && slices.Contains(soldOutNames, grant.Request.Pool) {
				result.releases = append(result.releases, release)
			}
		})
	}

	var ordinaryAttempts, soldOutAttempts []*Call
	sendAttempts := func(duration time.Duration) {
		ordinaryAttempts, soldOutAttempts = nil, nil
		for endAt := simulator.GetTime() + duration; simulator.GetTime() < endAt && simulator.GetError() == nil; {
			rank := sort.SearchFloat64s(cumulativeWeights, random.Float64()*totalWeight)
			attempt := simulator.submitShowGrant(simulator.MakeID(simulator.drawSite()), rank, drawElement(random, partySizes))
			if rank < sale.soldOutCount {
				soldOutAttempts = append(soldOutAttempts, attempt)
			} else {
				ordinaryAttempts = append(ordinaryAttempts, attempt)
			}
			simulator.RunFor(drawExponential(random, time.Duration(float64(time.Second)/sale.rate)))
		}
	}
	sendAttempts(soldOutWarmUp)
	if sale.crashesBroker {
		simulator.Crash(simulator.GetLeader(simulator.GetCluster().GetBroker(getShowName(0), 0)))
	}
	packetCount, fsyncCount := simulator.network.packetCount, simulator.GetStatistics()["event: fsync"]
	sendAttempts(sale.duration)
	nodeSeconds := float64(len(nodes)) * sale.duration.Seconds()
	result.packetRate = float64(simulator.network.packetCount-packetCount) / nodeSeconds
	result.fsyncRate = float64(simulator.GetStatistics()["event: fsync"]-fsyncCount) / nodeSeconds
	simulator.WaitForResponses(slices.Concat(ordinaryAttempts, soldOutAttempts, result.releases)...)
	if err := simulator.GetError(); err != nil {
		tb.Fatal(err)
	}
	result.grants = ordinaryAttempts
	result.resales, result.refusals = selectCalls(soldOutAttempts, protocol.CodeOK), selectCalls(soldOutAttempts, protocol.CodeSoldOut)
	return result
}

func listShowNames(count int) (names []string) {
	for rank := range count {
		names = append(names, getShowName(rank))
	}
	return names
}
