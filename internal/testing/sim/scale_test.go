package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/longtest"
	workloadfile "github.com/escrowd/escrowd/internal/tools/workload"
)

// The workload has a twentieth of the pools of tiers-200 at the same rate per pool, so that many small ones sell out.
func TestMessagesPerResponseDoNotGrowWithTheCluster(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const maxMessages = 0.5
	for _, shardsPerSite := range []int{40, 200} {
		t.Run(fmt.Sprint("shardsPerSite=", shardsPerSite), func(t *testing.T) {
			t.Parallel()
			loaded := loadWorkload(t, "tiers-200")
			dividePools(loaded, 20)
			result := replayWorkload(t, loaded, replayOptions{shardsPerSite: shardsPerSite, duration: 15 * time.Second})
			if t.Log(result); result.messages > maxMessages || len(result.calls["lateRefusals"]) == 0 {
				t.Errorf("expected late refusals, and at most maxMessages=%v", maxMessages)
			}
		})
	}
}

// With hashed ids, most requests need a transfer from one of the few brokers, whose queues then last about a second.
func TestSaturatedBrokersCauseFewRepeats(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const maxRatio, minSaturatedWait = 2.2, 500 * time.Millisecond
	loaded := loadWorkload(t, "tiers-200")
	loaded.Pools, loaded.Streams = loaded.Pools[1:2], loaded.Streams[1:2]
	loaded.Cluster.SiteCount, loaded.Streams[0].SiteWeights, loaded.Streams[0].Pools.First = 2, []float64{2, 1}, 0
	dividePools(loaded, 4)
	options := replayOptions{shardsPerSite: 20, brokerCount: 2, hostCount: 4, duration: 6 * time.Second, hasHashedIDs: true}
	healthy := replayWorkload(t, loaded, options)
	options.coreCount = 0.07
	saturated := replayWorkload(t, loaded, options)
	t.Logf("healthy: %v\nsaturated: %v", healthy, saturated)
	if saturated.messages > maxRatio*healthy.messages || getWaitQuantile(saturated.calls["stream0"], 0.9) < minSaturatedWait {
		t.Errorf("expected at most maxRatio=%v times the messages, at a p90 of at least %v", maxRatio, minSaturatedWait)
	}
}

// A cart's add-on has its rights at another broker than its section. One transfer must bring the item and the refill.
func TestCartsInSmallPoolsCostUnderOneMessage(t *testing.T) {
	t.Parallel()
	loaded := loadWorkload(t, "sections-40")
	dividePools(loaded, 20)
	result := replayWorkload(t, loaded, replayOptions{duration: 5 * time.Second})
	if t.Log(result); result.messages > 1 {
		t.Error("expected at most one message per response")
	}
}

func TestManySellOutsKeepTheirWaits(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const maxMessages = 2.5
	loaded := loadWorkload(t, "sold-out-200")
	loaded.Pools, loaded.Streams, loaded.Streams[0].Pools.First = loaded.Pools[1:], loaded.Streams[:1], 0
	dividePools(loaded, 10)
	result := replayWorkload(t, loaded, replayOptions{shardsPerSite: 4, duration: 14 * time.Second})
	refusalWait, releaseP99 := getWaitQuantile(result.calls["lateRefusals"], 0.95), getWaitQuantile(result.calls["releases"], 0.99)
	if t.Log(result); result.messages > maxMessages || refusalWait > localWait || releaseP99 > releaseWait {
		t.Errorf("refusalP95=%v, expected at most %v, maxMessages=%v and releaseP99=%v", refusalWait, localWait, maxMessages, releaseWait)
	}
}

// dividePools reduces a workload's pools and its rates by the same factor.
func dividePools(loaded *workloadfile.Workload, divisor int) {
	for index := range loaded.Pools {
		loaded.Pools[index].Count /= divisor
	}
	for index := range loaded.Streams {
		stream := &loaded.Streams[index]
		stream.Rate /= float64(divisor)
		stream.Pools.First /= divisor
		*stream.Pools.Count /= divisor
		for itemIndex := range stream.ExtraItems {
			stream.ExtraItems[itemIndex].First /= divisor
			*stream.ExtraItems[itemIndex].Count /= divisor
		}
	}
}
