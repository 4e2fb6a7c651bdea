package shard

import (
	"testing"
	"time"
)

func TestFailingCompactionBacksOffUntilTheNextDeletion(t *testing.T) {
	var attempt compactionAttempt
	startCount, failedAt := 0, time.Duration(0)
	for ; attempt.getStartTime(1) < time.Hour; startCount++ {
		failedAt = attempt.getStartTime(1)
		attempt.recordStart(1)
		attempt.nextStartAt = failedAt + compactionInterval
	}
	if delay := attempt.getStartTime(2) - failedAt; startCount > 12 || delay != compactionInterval {
		t.Fatalf("startCount=%d in an hour, and delay=%v after another deletion", startCount, delay)
	}
}
