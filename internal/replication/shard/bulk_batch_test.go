package shard

import (
	"testing"
	"time"
)

func TestOnlyLargeBatchFollowsBulkBatch(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.waitForCommit(time.Second, 0)
	manager := s.findLeader(0).manager
	leadership := manager.findReplica(0).leadership
	for _, test := range []struct {
		inflightBytes, openBytes int
		expected                 bool
	}{{bulkBytes - 1, 1, true}, {bulkBytes, 1, false}, {bulkBytes, bulkBytes, true}} {
		leadership.inflight = []*batch{{data: make([]byte, test.inflightBytes)}}
		leadership.open.data = make([]byte, test.openBytes)
		if actual := leadership.CanPropose(); actual != test.expected {
			t.Errorf("CanPropose=%t with %+v", actual, test)
		}
	}
}
