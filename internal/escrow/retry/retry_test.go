package retry

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type fakePeer struct {
	term             uint64
	deliveredThrough time.Duration
}

func (peer fakePeer) GetLeaderTerm(topology.ShardID) uint64 { return peer.term }

func (peer fakePeer) ConfirmDelivery(_ topology.ShardID, sentAt time.Duration) bool {
	return sentAt <= peer.deliveredThrough
}

func TestDueTime(t *testing.T) {
	const sentAt, now = time.Second, time.Minute
	for name, test := range map[string]struct {
		sendTerms []uint64
		peer      fakePeer
		expected  time.Duration
	}{
		"first repeat":                 {[]uint64{1}, fakePeer{1, sentAt}, sentAt + timing.UrgentRetryInterval},
		"longest interval":             {[]uint64{1, 1, 1, 1, 1, 1}, fakePeer{1, sentAt}, sentAt + timing.MaxRetryInterval},
		"copy in a queue":              {[]uint64{1}, fakePeer{1, sentAt - 1}, now + timing.UrgentRetryInterval},
		"new term":                     {[]uint64{1, 1, 1}, fakePeer{2, 0}, sentAt},
		"first repeat in the new term": {[]uint64{1, 1, 1, 2}, fakePeer{2, sentAt}, sentAt + timing.UrgentRetryInterval},
	} {
		var timer Timer
		for _, term := range test.sendTerms {
			timer.RecordSend(sentAt, term)
		}
		if dueAt := timer.GetDueTime(now, timing.UrgentRetryInterval, test.peer, 0); dueAt != test.expected {
			t.Errorf("%s: dueAt=%v, expected %v", name, dueAt, test.expected)
		}
	}
}
