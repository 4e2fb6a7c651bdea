package retry

import (
	"testing"
	"time"

<<<<<<< HEAD
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
=======
	"github.com/escrowd/escrowd/internal/cluster/timing"
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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
<<<<<<< HEAD
		"first repeat":                 {[]uint64{1}, fakePeer{1, sentAt}, sentAt + UrgentInterval},
		"longest interval":             {[]uint64{1, 1, 1, 1, 1, 1}, fakePeer{1, sentAt}, sentAt + MaxInterval},
		"copy in a queue":              {[]uint64{1}, fakePeer{1, sentAt - 1}, now + UrgentInterval},
		"new term":                     {[]uint64{1, 1, 1}, fakePeer{2, 0}, sentAt},
		"first repeat in the new term": {[]uint64{1, 1, 1, 2}, fakePeer{2, sentAt}, sentAt + UrgentInterval},
	} {
		var timer Timer
		for _, term := range test.sendTerms {
			timer.RecordSend(sentAt, term)
		}
		if dueAt := timer.GetDueTime(now, UrgentInterval, test.peer, 0); dueAt != test.expected {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func TestNewTermRestartsTheBackoff(t *testing.T) {
	var timer Timer
	for range 100 {
		timer.RecordSend(time.Second, 1)
	}
	if sameTerm, newTerm := timer.GetDueTime(UrgentInterval, 1), timer.GetDueTime(UrgentInterval, 2); sameTerm != time.Second+MaxInterval || newTerm > time.Second {
		t.Errorf("dueAt=%v in the same term and %v in a new one, expected the longest interval and none", sameTerm, newTerm)
	}
	if timer.RecordSend(time.Second, 2); timer.GetDueTime(UrgentInterval, 2) != time.Second+UrgentInterval {
		t.Errorf("dueAt=%v, expected the first interval", timer.GetDueTime(UrgentInterval, 2))
=======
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
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
			t.Errorf("%s: dueAt=%v, expected %v", name, dueAt, test.expected)
		}
	}
}
