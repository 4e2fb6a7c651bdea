package retry

import (
	"testing"
	"time"
)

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
	}
}
