package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// growLog commits about 1 MB of records per 1,500 grants.
func (scenario *scenario) growLog(grantCount int) {
	scenario.runArrivals(100*time.Microsecond, time.Duration(grantCount)*100*time.Microsecond, func() *Call {
		return scenario.Submit(0, makeGrant(scenario.MakeShardID(0), 1), nil)
	})
}

// limitUplink gives all packets that leave site 0 one queue.
func (scenario *scenario) limitUplink(bytesPerSecond int) {
	var idleAt time.Duration
	isUplink := func(from, to topology.NodeID) bool { return from.GetSiteIndex() == 0 && to.GetSiteIndex() != 0 }
	scenario.network.observePacket = func(from, to topology.NodeID, packet *protocol.Packet) {
		if payload, _ := packet.MarshalMsg(nil); isUplink(from, to) {
			idleAt = max(idleAt, scenario.now) + time.Duration(len(payload))*time.Second/time.Duration(bytesPerSecond)
		}
	}
	scenario.network.drawQueueingDelay = func(from, to topology.NodeID) time.Duration {
		if !isUplink(from, to) {
			return 0
		}
		return idleAt - scenario.now
	}
}

func TestCopyCatchUpLeavesANarrowLinkUsable(t *testing.T) {
	t.Parallel()
	checkCatchUp(t, 1<<20, 10_000)
}

// A first chunk that fills the link for a second would also be the session's shortest round trip.
func TestFirstChunkLeavesAVeryNarrowLinkUsable(t *testing.T) {
	t.Parallel()
	checkCatchUp(t, 128<<10, 3000)
}

// The minimum windows of all shards share the queue.
func TestCatchUpOfEveryShardLeavesANarrowLinkUsable(t *testing.T) {
	t.Parallel()
	checkCallsDuringCatchUp(t, 16<<10)
}

// See journal/bug-copy-catch-up-fills-link.md.
func TestKnownBugMinimumCopyWindowsFillTheNarrowestLinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a grant during the catch-up", func(t *testing.T) { checkCallsDuringCatchUp(t, 4<<10) })
}

func checkCallsDuringCatchUp(t *testing.T, bytesPerShardSecond int) {
	const shardCount = 3
	scenario := newScenario(t, Config{ShardCounts: []int{shardCount, 3}, HasLongNames: true, SkipsStateChecks: true}, 1_000_000)
	scenario.RunFor(time.Second)
	heal := scenario.Partition(scenario.ListSiteNodes(0))
	scenario.runArrivals(time.Millisecond, 1500*time.Millisecond, func() *Call { return scenario.Submit(0, makeGrant(scenario.MakeID(0), 1), nil) })
	heal()
	scenario.limitUplink(shardCount * bytesPerShardSecond)
	scenario.RunFor(2 * time.Second)
	for _, call := range scenario.runArrivals(500*time.Millisecond, 15*time.Second, func() *Call {
		return scenario.Submit(0, makeGrant(scenario.MakeID(1), 1), nil)
	}) {
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a grant during the catch-up", call)
	}
}

func checkCatchUp(t *testing.T, bytesPerSecond, grantCount int) {
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, HasLongNames: true, SkipsStateChecks: true}, 1_000_000)
	scenario.RunFor(time.Second)
	heal := scenario.Partition(scenario.ListSiteNodes(0))
	scenario.growLog(grantCount)
	scenario.RunFor(time.Second)
	backlogBytes := scenario.GetStatus(0).Replicas[0].Copy.LagBytes
	heal()
	scenario.limitUplink(bytesPerSecond)
	scenario.RunFor(2 * time.Second)
	calls := scenario.runArrivals(50*time.Millisecond, 2*time.Duration(backlogBytes)*time.Second/time.Duration(bytesPerSecond), func() *Call {
		return scenario.Submit(0, makeGrant(scenario.MakeID(1), 1), nil)
	})
	longestWait, lagBytes := getWaitQuantile(calls, 1), scenario.GetStatus(0).Replicas[0].Copy.LagBytes
	t.Logf("backlogBytes=%d longestWait=%v", backlogBytes, longestWait)
	scenario.require(len(selectCalls(calls, protocol.CodeOK)) == len(calls) && longestWait < time.Second && lagBytes < 1<<10,
		"longestWait=%v lagBytes=%d, expected only grants within 1s, and a complete copy", longestWait, lagBytes)
}

func TestWaitingWriteLiftsTheRateLimitOfANewHolder(t *testing.T) {
	t.Parallel()
	longtest.SkipByDefault(t)
	config := Config{ShardCounts: []int{3, 3}, HasLongNames: true, SkipsStateChecks: true, MinRoundTrip: 20 * time.Millisecond, MaxRoundTrip: 30 * time.Millisecond}
	scenario := newScenario(t, config, 1_000_000)
	scenario.growLog(60_000)
	scenario.RunFor(2 * time.Second)
	scenario.Kill(scenario.GetStatus(0).Replicas[0].Copy.Holder)
	startedAt := scenario.now
	scenario.grantRemotely()
	wait := scenario.now - startedAt
	t.Logf("wait=%v", wait)
	scenario.require(wait < 4*time.Second, "wait=%v, expected under 4s", wait)
}

func TestNewLeaderFindsAHolderThatIsNoCandidate(t *testing.T) {
	t.Parallel()
	for grantCount, timeout := range map[int]time.Duration{50: 70 * time.Second, 3000: 10 * time.Second} {
		t.Run(fmt.Sprint("grantCount=", grantCount), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 4}, HasLongNames: true, SkipsStateChecks: true}, 1_000_000)
			candidates := scenario.ListSiteNodes(1)[:2]
			heal := scenario.Partition(candidates)
			scenario.growLog(grantCount)
			scenario.RunFor(6 * time.Second)
			heal()
			scenario.RunFor(15 * time.Second)
			holder := scenario.GetStatus(0).Replicas[0].Copy.Holder
			scenario.require(!slices.Contains(candidates, holder) && len(scenario.listFirstShardCopies()) == 1, "holder=%v, expected one copy, at no candidate", holder)
			scenario.Kill(0)
			scenario.Start(0)
			scenario.RunFor(timeout)
			copies := scenario.listFirstShardCopies()
			scenario.require(len(copies) == 1, "copies=%+v, expected one", copies)
		})
	}
}
