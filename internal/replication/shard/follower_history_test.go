package shard

import (
	"testing"
	"time"
)

func TestShardHaltsWhenAFollowerShowsTheCommitsThatAVouchHasLost(t *testing.T) {
	for _, downtime := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
		s := startSiteAfterFalseVouch(t)
		s.runFor(downtime)
		node := s.nodes[0]
		node.start()
		recordLength := node.manager.findReplica(0).state.recordLength
		s.waitUntil(2*time.Second, "both other replicas have halted", func() bool {
			return s.nodes[1].manager.GetStatus()[0].IsHalted && s.nodes[2].manager.GetStatus()[0].IsHalted
		})
		node.restartWith(node.fs)
		if actual := node.manager.findReplica(0).state.recordLength; actual < recordLength {
			t.Errorf("downtime=%v: recordLength=%d after the halt, expected at least %d", downtime, actual, recordLength)
		}
	}
}
