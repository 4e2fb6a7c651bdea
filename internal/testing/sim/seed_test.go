package sim

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seeds", 64, "number of seeds that TestSeeds runs, on GOMAXPROCS cores")
	maxFailures = flag.Int64("max-failures", 5, "number of failing seeds after which TestSeeds stops")
	seedTimeout = flag.Duration("seed-timeout", 2*time.Minute, "real time after which one seed counts as an infinite loop")
	variantName = flag.String("variant", "", "variant that every seed runs, instead of the one that it selects")
	tracePath   = flag.String("trace-file", "", "file for the readable trace of one seed or scenario")
)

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
	if index := findForcedVariant(); index >= 0 {
		return Variants[index]
	}
	return SelectVariant(seed)
}

func findForcedVariant() (index int) {
	return slices.IndexFunc(Variants, func(variant Variant) bool { return variant.Name == *variantName })
}

// runWithWatchdog names the seed of a run in which a node never returns from a turn.
func runWithWatchdog(seed uint64, trace io.Writer) *Simulator {
	watchdog := time.AfterFunc(*seedTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed=%d is still running after timeout=%v of real time", seed, *seedTimeout))
	})
	defer watchdog.Stop()
	return getVariant(seed).RunSeed(seed, trace)
}

func TestSeeds(t *testing.T) {
	if *variantName != "" && findForcedVariant() < 0 {
		t.Fatalf("variant=%q is not listed in variant.go", *variantName)
	}
	trace, count := openTrace(t), *seedCount
	if trace != nil {
		count = 1
	}
	var startedCount atomic.Uint64
	var failureCount atomic.Int64
	var workers sync.WaitGroup
	var mutex sync.Mutex
	statistics := Statistics{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < count && failureCount.Load() < *maxFailures; index = startedCount.Add(1) - 1 {
				simulator, name := runWithWatchdog(*firstSeed+index, trace), getVariant(*firstSeed+index).Name
				if err := simulator.GetError(); err != nil {
					failureCount.Add(1)
					t.Errorf("%v (variant=%s)", err, name)
				}
				mutex.Lock()
				statistics.Add(simulator.GetStatistics())
				statistics["seeds: "+name]++
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	if t.Failed() {
		t.Log("replay one with: go test ./internal/testing/sim -run TestSeeds -seed SEED -variant VARIANT -trace-file FILE")
	} else {
		t.Logf("totals:\n%v", statistics)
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
	m.Run()
}
