package shard

import (
	"testing"
	"time"
)

func TestPacingFollowsQueueingAndNotSlowness(t *testing.T) {
	const millisecond = time.Millisecond
	type phase struct {
		latency    time.Duration
		flushCount int
	}
	for name, test := range map[string]struct {
		phases   []phase
		expected time.Duration
	}{
		"fast machine":            {[]phase{{millisecond, 100}}, 0},
		"one stall":               {[]phase{{millisecond, 100}, {time.Second, 1}}, 0},
		"slow disk":               {[]phase{{20 * millisecond, 100}}, 0},
		"saturated machine":       {[]phase{{millisecond, 100}, {10 * millisecond, 100}}, maxFlushInterval},
		"after the saturation":    {[]phase{{millisecond, 100}, {10 * millisecond, 100}, {millisecond, 120}}, 0},
		"disk that became slower": {[]phase{{millisecond, 100}, {10 * millisecond, 4000}}, 0},
	} {
		var p pacer
		for _, phase := range test.phases {
			for range phase.flushCount {
				p.recordLatency(phase.latency)
			}
		}
		if interval := p.getInterval(); interval != test.expected {
			t.Errorf("%s: interval=%v, expected %v", name, interval, test.expected)
		}
		if p.isMachineIdle = true; p.getInterval() != 0 {
			t.Errorf("%s: an idle machine has interval=%v", name, p.getInterval())
		}
	}
}

func TestOnlyASustainedRateIsPaced(t *testing.T) {
	for gap, expectsPacing := range map[time.Duration]bool{60 * time.Millisecond: false, 20 * time.Millisecond: true} {
		p, isPaced := pacer{meanLatency: time.Millisecond}, false
		for now := time.Second; now < 2*time.Second; now += gap {
			for range 10 {
				p.recordStart(now)
			}
			isPaced = isPaced || p.nextFlush > now
		}
		if isPaced != expectsPacing {
			t.Errorf("10 flushes per gap=%v: isPaced=%t at interval=%v", gap, isPaced, p.getInterval())
		}
	}
}

func TestPacedNodeSharesOneFlushAmongItsReplicas(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 2 * time.Millisecond // Batches stay below unpacedBytes.
	for _, node := range s.nodes {
		node.maxDiskDelay = maxFlushInterval / 2             // The pacer limits the flushes, and the disk does not.
		node.manager.config.Tuning.CheckpointBytes = 1 << 30 // A rotation of the WAL adds an fsync that is not paced.
	}
	s.runFor(500 * time.Millisecond)
	manager, leadership := s.nodes[0].manager, s.nodes[0].writers[0].leadership
	firstBatchCount, firstFsyncCount := leadership.GetProposedCount(), manager.GetCounters().Fsyncs
	s.runFor(100 * maxFlushInterval)
	batchCount, fsyncCount := leadership.GetProposedCount()-firstBatchCount, manager.GetCounters().Fsyncs-firstFsyncCount
	if batchCount < 95 || batchCount > 102 || fsyncCount > 102*2 {
		t.Errorf("batchCount=%d and fsyncCount=%d, expected about 100 batches and flushes", batchCount, fsyncCount)
	}
}

func TestPacedLeaderProposesDuringAHungFlush(t *testing.T) {
	s := startTestSite(t, 3, 0)
	manager, leadership := s.nodes[0].manager, s.nodes[0].writers[0].leadership
	manager.log.pacer.nextFlush = manager.now
	manager.log.flushedOffset = manager.log.durableOffset + 1
	for delay, expected := range map[time.Duration]bool{maxFlushInterval: false, tickInterval: true} {
		if actual := leadership.CanPropose(manager.now + delay); actual != expected {
			t.Errorf("delay=%v: CanPropose=%t, expected %t", delay, actual, expected)
		}
	}
}
