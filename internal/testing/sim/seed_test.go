package sim

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seeds", longtest.SelectSweep[uint64](16, 64), "number of seeds that TestSeeds runs, on GOMAXPROCS cores")
	maxFailures = flag.Int64("max-failures", 5, "number of failing seeds or sequences after which a test stops")
	seedTimeout = flag.Duration("seed-timeout", 20*time.Minute, "real time after which one seed counts as an infinite loop")
	variantName = flag.String("variant", "", "variant that every seed runs, instead of the one that it selects")
	tracePath   = flag.String("trace-file", "", "file for the readable trace of one seed or scenario")
)

// excusedSeedRates holds the part of the seeds in which the oracle may excuse a stall. journal/loosened-checks.md has the measurement.
var excusedSeedRates = map[string]float64{excusedStallStatistic: 0.07, healingVouchStatistic: 0.02}

const seedsWithPrefix = "seeds with "

// checkExcusedSeedCounts permits four standard deviations above excusedSeedRates.
func checkExcusedSeedCounts(t *testing.T, statistics Statistics, seedCount uint64) {
	for name, rate := range excusedSeedRates {
		mean := rate * float64(seedCount)
		if count, limit := statistics[seedsWithPrefix+name], uint64(math.Ceil(mean+4*math.Sqrt(mean))); count > limit {
			t.Errorf("count=%d of seedCount=%d have statistic=%q, expected at most %d", count, seedCount, name, limit)
		}
	}
}

// openTrace returns the writer that -trace-file selects, or nil.
func openTrace(t *testing.T) io.Writer {
	if *tracePath == "" {
		return nil
	}
	file, err := os.Create(*tracePath)
	if err != nil {
		t.Fatal(err)
	}
	writer := bufio.NewWriter(file)
	t.Cleanup(func() {
		if err := writer.Flush(); err != nil {
			t.Error(err)
		}
		file.Close()
	})
	return writer
}

// getVariant returns the variant that -variant names, or else the one that seed selects.
func getVariant(seed uint64) Variant {
	for _, variant := range append(slices.Clip(Variants), lossVariant, orderVariant, orderLossVariant) {
		if variant.Name == *variantName {
			return variant
		}
	}
	return SelectVariant(seed)
}

// runWithWatchdog names the seed of a run in which a node never returns from an iteration.
func runWithWatchdog(seed uint64, trace io.Writer) *Simulator {
	watchdog := time.AfterFunc(*seedTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed=%d is still running after timeout=%v of real time", seed, *seedTimeout))
	})
	defer watchdog.Stop()
	return getVariant(seed).RunSeed(seed, trace)
}

// runOnAllCores calls runCase for each index below caseCount, until -max-failures have failed, and sums the counts.
func runOnAllCores(caseCount uint64, runCase func(index uint64) (counts Statistics, hasFailed bool)) Statistics {
	var startedCount atomic.Uint64
	var failureCount atomic.Int64
	var workers sync.WaitGroup
	var mutex sync.Mutex
	totals := Statistics{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < caseCount && failureCount.Load() < *maxFailures; index = startedCount.Add(1) - 1 {
				counts, hasFailed := runCase(index)
				if hasFailed {
					failureCount.Add(1)
				}
				mutex.Lock()
				totals.Add(counts)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return totals
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	if *variantName != "" && getVariant(*firstSeed).Name != *variantName {
		t.Fatalf("variant=%q is not listed in variant.go", *variantName)
	}
	trace, count := openTrace(t), *seedCount
	if trace != nil {
		count = 1
	}
	statistics := runOnAllCores(count, func(index uint64) (Statistics, bool) {
		simulator, name := runWithWatchdog(*firstSeed+index, trace), getVariant(*firstSeed+index).Name
		if err := simulator.GetError(); err != nil {
			t.Errorf("%v (variant=%s)", err, name)
		}
		counts := simulator.GetStatistics()
		counts["seeds: "+name]++
		for statistic := range excusedSeedRates {
			counts[seedsWithPrefix+statistic] = min(counts[statistic], 1)
		}
		return counts, simulator.GetError() != nil
	})
	if *variantName == "" { // The rates are those of the default mix of variants.
		checkExcusedSeedCounts(t, statistics, count)
	}
	if t.Failed() {
		t.Log("replay one with: go test ./internal/testing/sim -run TestSeeds -seed SEED -variant VARIANT -trace-file FILE")
	} else {
		t.Logf("totals:\n%v", statistics)
	}
}

func TestCartsOnClosedAndDeletedPoolsDuringGrowth(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/8; seed++ {
		if err := mixedVariant.RunSeed(seed, nil).GetError(); err != nil {
			t.Errorf("%v (variant=%s)", err, mixedVariant.Name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/16); seed++ {
		var trace strings.Builder
		expected, actual := getVariant(seed).RunSeed(seed, nil).GetTraceHash(), getVariant(seed).RunSeed(seed, &trace).GetTraceHash()
		if actual != expected {
			t.Errorf("seed=%d has traceHash=%x in its second run, expected %x", seed, actual, expected)
		}
	}
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // A run has a small heap and allocates fast.
	// The parallel tests of large clusters would otherwise take over 50 GB.
	debug.SetMemoryLimit(20 << 30)
	m.Run()
}
