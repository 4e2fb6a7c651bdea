package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// replicationCost is per shard and second.
type replicationCost struct {
	packets, wakeups, fsyncs float64
	waitP50, waitP99         time.Duration
}

func (cost replicationCost) String() string {
	return fmt.Sprintf("packets=%.1f wakeups=%.1f fsyncs=%.1f waitP50=%v waitP99=%v",
		cost.packets, cost.wakeups, cost.fsyncs, cost.waitP50.Round(10*time.Microsecond), cost.waitP99.Round(10*time.Microsecond))
}

// measureReplicationCost sends each shard of five sites writeRate writes a second, none of which involves another shard.
func measureReplicationCost(tb testing.TB, config Config, shardsPerSite int, writeRate float64, duration time.Duration) replicationCost {
	tb.Helper()
	config.ShardCounts, config.SkipsStateChecks = slices.Repeat([]int{shardsPerSite}, 5), true
	scenario := &scenario{New(config), tb}
	scenario.WaitUntilReady()
	scenario.randomizeTimerPhases()
	scenario.RunFor(5 * time.Second)
	shards, startedAt := scenario.cluster.ListShards(), scenario.now
	before, packetCount := scenario.GetStatistics(), scenario.network.packetCount
	var calls []*Call
	for writeRate > 0 && scenario.now < startedAt+duration && scenario.err == nil {
		home := drawElement(scenario.random, shards)
		calls = append(calls, scenario.Submit(home.GetPreferredNode(), protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeShardID(home)}, nil))
		scenario.RunFor(drawExponential(scenario.random, time.Duration(float64(time.Second)/writeRate)/time.Duration(len(shards))))
	}
	scenario.RunFor(max(0, startedAt+duration-scenario.now))
	after, shardSeconds := scenario.GetStatistics(), float64(len(shards))*duration.Seconds()
	getRate := func(name string) float64 { return float64(after["event: "+name]-before["event: "+name]) / shardSeconds }
	cost := replicationCost{packets: float64(scenario.network.packetCount-packetCount) / shardSeconds, wakeups: getRate("loop iteration"), fsyncs: getRate("fsync")}
	scenario.WaitForResponses(calls...)
	scenario.require(scenario.err == nil && getRate("election") == 0, "error=%v electionRate=%v, expected neither", scenario.err, getRate("election"))
	if len(calls) > 0 {
		cost.waitP50, cost.waitP99 = getWaitQuantile(calls, 0.5), getWaitQuantile(calls, 0.99)
	}
	return cost
}

// makeConfigWithoutPings leaves out the pings of witnesses, whose period is longer than a measurement. TestWitnessPingCost bounds them.
func makeConfigWithoutPings(seed uint64) Config {
	return Config{Seed: seed, Tuning: shard.Tuning{ReplacementTimeout: time.Hour}}
}

func TestWitnessPingCost(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const period, pingedNodeCount = defaultReplacementTimeout / 2, 40
	with, without := measureReplicationCost(t, Config{Seed: *firstSeed}, 10, 0, period), measureReplicationCost(t, makeConfigWithoutPings(*firstSeed), 10, 0, period)
	if maxRate := 2 * pingedNodeCount / period.Seconds(); with.packets-without.packets > maxRate || with.wakeups-without.wakeups > maxRate || with.fsyncs > 0 {
		t.Errorf("an idle shard costs %v with pings and %v without, expected at most maxRate=%.1f more packets and wakeups", with, without, maxRate)
	}
}

func TestReplicationCost(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	// The off-site copy has two updates a second. Each has a timer, a read, a packet, a write and an acknowledgement.
	const copyPackets, copyWakeups = 2 * 2, 2 * 5
	for writeRate, limit := range map[float64]replicationCost{0: {packets: 59, wakeups: 54}, 30: {packets: 171 + copyPackets, wakeups: 412 + copyWakeups, fsyncs: 195}} {
		const seedCount = 8 // The timer phases of one seed change the idle wakeups by up to 4%.
		var cost replicationCost
		for seed := range uint64(seedCount) {
			sample := measureReplicationCost(t, makeConfigWithoutPings(*firstSeed+seed), 10, writeRate, 4*time.Second)
			cost.packets += sample.packets / seedCount
			cost.wakeups += sample.wakeups / seedCount
			cost.fsyncs += sample.fsyncs / seedCount
		}
		if cost.packets > limit.packets || cost.wakeups > limit.wakeups || cost.fsyncs > limit.fsyncs {
			t.Errorf("writeRate=%v: %v, expected at most %v", writeRate, cost, limit)
		}
	}
}

// BenchmarkReplicationCost logs the costs in larger clusters.
func BenchmarkReplicationCost(b *testing.B) {
	for _, writeRate := range []float64{0, 0.2, 2, 30, 200} {
		b.Logf("nodeCount=200 writeRate=%v: %v", writeRate, measureReplicationCost(b, Config{Seed: *firstSeed}, 40, writeRate, 5*time.Second))
	}
	for _, writeRate := range []float64{0, 30} {
		b.Logf("nodeCount=1000 writeRate=%v: %v", writeRate, measureReplicationCost(b, Config{Seed: *firstSeed}, 200, writeRate, 3*time.Second))
	}
}
