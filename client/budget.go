package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	retryBurst       = 256
	retriesPerSecond = 50
	// A decided call earns retriesPerDecision. If it was itself retried it earns retriesPerRecovery, so that a
	// backlog drains quickly once retries succeed.
	retriesPerDecision = 0.1
	retriesPerRecovery = 2
)

// retryBudget keeps the retries for one shard in proportion to the calls that it decides. The zero value is full.
type retryBudget struct {
	decisionCount, recoveryCount atomic.Int64

	mutex sync.Mutex
	// spent is what has been used of all the retries earned so far.
	spent float64
}

func (budget *retryBudget) recordDecision(attemptCount int) {
	budget.decisionCount.Add(1)
	if attemptCount > 0 {
		budget.recoveryCount.Add(1)
	}
}

func (budget *retryBudget) takeRetry(now time.Duration) (isAllowed bool) {
	earned := now.Seconds()*retriesPerSecond + float64(budget.decisionCount.Load())*retriesPerDecision + float64(budget.recoveryCount.Load())*retriesPerRecovery
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.spent = max(budget.spent, earned)
	if isAllowed = budget.spent+1 <= earned+retryBurst; isAllowed {
		budget.spent++
	}
	return isAllowed
}
