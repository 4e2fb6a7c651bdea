package node

import (
	"runtime"
	"testing"
	"time"
)

func TestOnlyRecentBulkCallsKeepTheLoopOnItsThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var thread loopThread
	for _, step := range []struct {
		now                    time.Duration
		callCount, threadCount int
		expected               bool
	}{
		{time.Second, minBulkCallCount - 1, 32, false},
		{time.Second, minBulkCallCount, minBulkThreadCount - 1, false},
		{time.Second, minBulkCallCount, minBulkThreadCount, true},
		{time.Second + bulkDuration - 1, 0, 32, true},
		{time.Second + bulkDuration, 1, 32, false},
	} {
		runtime.GOMAXPROCS(step.threadCount)
		if thread.recordIteration(step.now, step.callCount); thread.isRequired != step.expected {
			t.Errorf("step=%+v has isRequired=%t", step, thread.isRequired)
		}
	}
}
