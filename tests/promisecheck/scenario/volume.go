package scenario

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// Indexes of the drivers that need no connection for each call.
const (
	batchDriverIndex  = 1
	streamDriverIndex = 3
)

// minEventRetention is the least time from a deletion to its compaction.
const minEventRetention = 10 * time.Minute

// sendShardBurst sends requestCount new grants to fra at once, one attempt each, for the pools in turn.
func (run *run) sendShardBurst(requestCount int, pools ...string) (grantedCount, overloadedCount int64) {
	run.logAction("send %d grants for %v", requestCount, pools)
	endpoints := run.listEndpoints(initialVoters...)
	var granted, overloaded atomic.Int64
	var attempts sync.WaitGroup
	for index := range requestCount {
		route := traffic.Route{Endpoint: endpoints[index%len(endpoints)], DriverIndex: batchDriverIndex}
		if index < requestCount/2 {
			route.DriverIndex = streamDriverIndex
		}
		attempts.Go(func() {
			if response := run.client.SendOnce(run.ctx, route, run.makeGrant("fra/0", pools[index%len(pools)], 1)); response.IsSuccess() {
				granted.Add(1)
			} else if strings.Contains(response.Body, `"overloaded"`) {
				overloaded.Add(1)
			}
		})
	}
	attempts.Wait()
	return granted.Load(), overloaded.Load()
}

// overloadShard sends more than one shard of a slowed site admits. The read-back repeats every refused id, which sells out the pool.
func overloadShard(run *run) {
	const burstCount, burstSize = 3, 12_000
	run.createPool("show", 2*burstSize)
	run.startLoad()
	run.injectFault("slow", "fra-0", "fra-1", "fra-2", "--stop", "130ms", "--run", "20ms")
	var grantedTotal, overloadedTotal int64
	for range burstCount {
		grantedCount, overloadedCount := run.sendShardBurst(burstSize, "show")
		grantedTotal, overloadedTotal = grantedTotal+grantedCount, overloadedTotal+overloadedCount
	}
	if grantedTotal == 0 || overloadedTotal == 0 {
		run.requireSuccess(fmt.Errorf("granted_count=%d and overloaded_count=%d must both be positive", grantedTotal, overloadedTotal))
	}
	run.resumeNodes(initialVoters...)
}

// compactDeletedPools deletes pools whose records alternate with those of a live one. Nodes crash just after the first
// is freed, and a wiped and a restored disk later catch up from compacted logs.
func compactDeletedPools(run *run) {
	pools := []string{"live", "deleted-1", "deleted-2", "deleted-2"}
	for _, pool := range pools {
		run.createPool(pool, 2000)
	}
	for range 10 {
		run.sendShardBurst(1000, pools...)
	}
	run.backUpRunningNodes("fra-1")
	run.deletePool("deleted-1")
	freedAt := time.Now().Add(minEventRetention)
	run.sleepFor(time.Minute) // It outlasts the crashes.
	run.deletePool("deleted-2")
	run.sleepFor(time.Until(freedAt) - 2*time.Second)
	run.startLoad()
	run.sleepFor(time.Until(freedAt))
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		run.sleepFor(delay)
		run.killNodes(initialVoters...)
		run.expectRecovery()
	}

	run.stopLoad()
	run.sleepFor(time.Until(freedAt.Add(55 * time.Second)))
	recordCounts := map[string]float64{}
	run.waitForNodes(initialVoters, func(nodeURL string) (err error) {
		recordCounts[nodeURL], err = run.statusDriver.GetMetric(run.ctx, nodeURL, "escrowd_records")
		return err
	})
	run.waitForNodes(initialVoters, func(nodeURL string) error {
		recordCount, err := run.statusDriver.GetMetric(run.ctx, nodeURL, "escrowd_records")
		if err == nil && recordCount >= recordCounts[nodeURL] {
			return fmt.Errorf("escrowd_records=%v, expected fewer than the %v before the pool was freed", recordCount, recordCounts[nodeURL])
		}
		return err
	})
	run.startLoad()
	for _, replaceDisks := range []func(...string){run.restoreDisks, run.wipeDisks} {
		run.powerOffNodes(run.listNodes(running)...)
		replaceDisks("fra-1")
		run.expectRecovery()
	}
	// The read-back then depends on what fra-1 has copied.
	run.killNodes("fra-0")
}

func (run *run) deletePool(pool string) {
	run.logAction("delete %s", pool)
	// A repeat of a deletion that has succeeded gets 404, so either status will do.
	_, err := run.client.SendWithTimeout(run.ctx, run.client.GetRoute(0),
		record.Request{Operation: record.DeletePool, Pool: pool, IsForced: true}, run.getRequestTimeout())
	run.requireSuccess(err)
}
