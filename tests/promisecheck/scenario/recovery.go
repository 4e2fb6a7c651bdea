package scenario

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// recoveryProbeInterval is the resolution of a Recovery event. Probes have no backoff, and do not wait for each other.
const recoveryProbeInterval = 25 * time.Millisecond

// measureRecovery repeats one grant through the site's running nodes in turn, and records the time from start to the first success.
func (run *run) measureRecovery(ctx context.Context, start record.Time, site string, shardIndex int) error {
	shard := fmt.Sprintf("%s/%d", site, shardIndex)
	request := run.makeGrant(shard, probePool, 1)
	endpoints := run.listEndpoints(run.filterNodes(func(node cluster.Node) bool {
		return node.Site == site && run.nodeStates[node.Name] == running
	})...)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := fmt.Errorf("shard=%s granted nothing within timeout=%v", shard, run.getRequestTimeout())
	recordSuccess := sync.OnceFunc(func() {
		run.recorder.AddEvent(record.Recovery, start, fmt.Sprintf("%s after %s", shard, run.lastAction))
		err = nil
		cancel()
	})
	var attempts sync.WaitGroup
	for index := 0; ctx.Err() == nil; index++ {
		attempts.Go(func() {
			if run.client.SendOnce(ctx, traffic.Route{Endpoint: endpoints[index%len(endpoints)]}, request).IsSuccess() {
				recordSuccess()
			}
		})
		_ = traffic.Sleep(ctx, recoveryProbeInterval) // The loop's condition has the result.
	}
	attempts.Wait()
	return err
}
