package proxy

import (
	"log/slog"
	"sync"
	"time"
)

const failureLogInterval = time.Second

type failureKind struct{ operation, homeSite, result string }

type failureSummary struct {
	callCount int
	lastErr   error
}

// failureLog writes one record for each kind of failure and interval, however many calls fail.
type failureLog struct {
	mutex     sync.Mutex
	summaries map[failureKind]failureSummary
}

func (log *failureLog) addFailure(kind failureKind, err error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.summaries == nil {
		log.summaries = map[failureKind]failureSummary{}
	}
	log.summaries[kind] = failureSummary{log.summaries[kind].callCount + 1, err}
}

func (log *failureLog) writeRecords(logger *slog.Logger) {
	log.mutex.Lock()
	summaries := log.summaries
	log.summaries = nil
	log.mutex.Unlock()
	for kind, summary := range summaries {
		logger.Warn("calls failed", "operation", kind.operation, "home_site", kind.homeSite, "result", kind.result,
			"count", summary.callCount, "last_error", summary.lastErr)
	}
}
