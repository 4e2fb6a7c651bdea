package client

import (
	"testing"
	"time"
)

func TestOnlyTheCallThatCompletesAMessageWakesTheWriter(t *testing.T) {
	var queue callQueue
	queue.awaitLength(3)
	for index, expected := range []bool{false, false, true} {
		if needsSignal := queue.pushCall(&itemCall{}); needsSignal != expected {
			t.Errorf("call=%d has needsSignal=%t", index, needsSignal)
		}
	}
}

func TestOnlyCallsBehindManyOthersWait(t *testing.T) {
	for _, test := range []struct {
		queuedCount, sentCount int64
		age                    time.Duration
		expectsDelay           bool
	}{
		{0, 100, 0, false},
		{1, 0, 0, false},
		{1, messagesPerRoundTrip, 0, false},
		{1, messagesPerRoundTrip + 1, 0, true},
		{2, messagesPerRoundTrip + 1, 0, false},
		{fullCallCount - 1, 1000, 0, true},
		{fullCallCount, 1000, 0, false},
		{1, 1000, time.Hour + maxCoalescingDelay, false},
	} {
		var tested link
		shard := &shardRoute{}
		shard.setLeader(&nodeRoute{name: "fra-0"})
		tested.node.Store(shard.leader.Load())
		shard.latency.requestCount.Store(test.sentCount)
		for range test.queuedCount { // A start in the future makes the result independent of scheduling delays.
			tested.queue.pushCall(&itemCall{shard: shard, ticket: latencyTicket{startedAt: readClock() + time.Hour - test.age}})
		}
		if delay := tested.getCoalescingDelay(); delay > 0 != test.expectsDelay {
			t.Errorf("delay=%v with %+v", delay, test)
		}
		shard.setLeader(&nodeRoute{name: "nyc-0"})
		if delay := tested.getCoalescingDelay(); delay > 0 {
			t.Errorf("delay=%v behind a forwarded call with %+v, expected none", delay, test)
		}
	}
}
