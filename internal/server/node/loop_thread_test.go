package node

import (
	"testing"
	"time"
)

func TestOnlyRecentBulkCallsKeepTheLoopOnItsThread(t *testing.T) {
	var thread loopThread
	for _, step := range []struct {
		now                  time.Duration
		callCount, coreCount int
		expected             bool
	}{
		{time.Second, minBulkCallCount - 1, 32, false},
		{time.Second, minBulkCallCount, minBulkCoreCount - 1, false},
		{time.Second, minBulkCallCount, minBulkCoreCount, true},
		{time.Second + bulkDuration - 1, 0, 32, true},
		{time.Second + bulkDuration, 1, 32, false},
	} {
		if thread.recordIteration(step.now, step.callCount, step.coreCount); thread.isRequired != step.expected {
			t.Errorf("step=%+v has isRequired=%t", step, thread.isRequired)
		}
	}
}
