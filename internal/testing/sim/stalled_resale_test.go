package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

var stallSeedCount = flag.Uint64("stall-seeds", 4, "number of seeds of TestRefusalsStayTrueUnderStalls")

// stalledResale is a small record on-sale: pools that stay sold out while their holds expire, on nodes that stall for seconds.
type stalledResale struct {
	*scenario
	pools          []string
	maxExpiryDelay time.Duration
}

// stallNode stalls a broker's leader or any node, for up to 6 s.
func (resale *stalledResale) stallNode() {
	random, siteIndex := resale.random, resale.drawSite()
	node, duration := resale.drawSiteNode(siteIndex), drawLogUniform(random, 100*time.Millisecond, 6*time.Second)
	if random.IntN(2) == 0 {
		node = resale.GetLeader(resale.cluster.GetBroker(showPool, siteIndex))
	}
	switch random.IntN(4) {
	case 0:
		resale.Pause(node)
	case 1:
		resale.SetCPUStalls(node, drawLogUniform(random, 50*time.Millisecond, 3*time.Second), drawLogUniform(random, time.Millisecond, 200*time.Millisecond))
	case 2:
		resale.SetNetworkDelay(node, duration/2)
	default:
		resale.SetDiskLatency(node, duration/4)
	}
	resale.Schedule(duration, func() {
		resale.Resume(node)
		resale.RestoreSpeed(node)
	})
}

// sendHold sends a hold or a cart. Like the benchmark, it confirms some, and reads the others after their TTL.
func (resale *stalledResale) sendHold() *Call {
	random, siteIndex := resale.random, resale.drawSite()*resale.random.IntN(2)
	ttl, quantity := drawUniform(random, 500*time.Millisecond, 1500*time.Millisecond), drawElement(random, []int64{1, 2, 2, 2, 4, 4, 6})
	request := makeHold(resale.MakeID(siteIndex), quantity, ttl)
	if request.Pool = drawElement(random, resale.pools); random.IntN(2) == 0 {
		request.ID = resale.MakeShardID(resale.cluster.GetBroker(request.Pool, siteIndex))
	}
	if request.Pool != "add-on" && random.IntN(4) == 0 {
		request = makeCart(request.ID, ttl, quantity, request.Pool, "add-on")
	}
	return resale.SubmitUntilFinal(siteIndex, request, func(hold *Call) {
		if hold.Response.Code != protocol.CodeOK {
			return
		}
		operation, delay := protocol.OperationGetGrant, ttl+100*time.Millisecond
		if random.IntN(5) == 0 {
			operation, delay = protocol.OperationConfirm, drawUniform(random, 0, ttl)
		}
		resale.Schedule(delay, func() {
			resale.SubmitUntilFinal(siteIndex, protocol.Request{Operation: operation, ID: request.ID}, func(call *Call) {
				if operation == protocol.OperationGetGrant {
					resale.maxExpiryDelay = max(resale.maxExpiryDelay, call.End-hold.End-ttl)
				}
			})
		})
	})
}

// The simulator compares every sold_out with the committed counters, which no lateness of an expiry excuses.
func TestRefusalsStayTrueUnderStalls(t *testing.T) {
	longtest.SkipByDefault(t)
	runSeeds(t, *stallSeedCount, func(t *testing.T, seed uint64) {
		const duration = 6 * time.Second
		config := Config{Seed: seed + *firstSeed, ShardCounts: slices.Repeat([]int{3 + int(seed%4)}, 2+int(seed%3)), BrokerCount: 3}
		resale := &stalledResale{scenario: newScenario(t, config, 150), pools: []string{showPool, showPool, showPool, "section", "add-on"}}
		resale.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "section", Quantity: 15})
		resale.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "add-on", Quantity: 60})
		random := resale.random
		resale.LimitCPU(drawElement(random, []float64{0.03, 0.1, 1}))
		resale.Schedule(duration, func() { resale.LimitCPU(1) })
		for range drawLogUniform(random, 2, 30) {
			resale.Schedule(drawUniform(random, 0, duration), resale.stallNode)
		}
		calls := resale.runArrivals(drawLogUniform(random, time.Millisecond, 8*time.Millisecond), duration, resale.sendHold)
		resale.RunFor(duration)
		resale.CheckHistory()
		refusalCount := len(selectCalls(calls, protocol.CodeSoldOut))
		resale.require(refusalCount > 0, "none of callCount=%d was refused", len(calls))
		t.Logf("refusalCount=%d of %d, maxWait=%v maxExpiryDelay=%v", refusalCount, len(calls), getWaitQuantile(calls, 1), resale.maxExpiryDelay)
	})
}
