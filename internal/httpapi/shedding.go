package httpapi

import (
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/escrowd/escrowd/internal/rawio"
)

const sheddingLogInterval = time.Second

// shedReason is why a server dropped a connection or refused a valid request. See docs/load-balancers.md.
type shedReason int

const (
	shedBacklogFull shedReason = iota
	shedQueueTimeout
	shedStaleRequests
	shedConnectionLimit
	shedBodyMemory
	shedSlowUpload
	shedRequestLimit
	shedReasonCount
)

var shedReasonNames = [shedReasonCount]string{
	"backlog_full", "queue_timeout", "stale_requests", "connection_limit", "body_memory", "slow_upload", "request_limit",
}

type shedCounts [shedReasonCount]atomic.Uint64

func (counts *shedCounts) registerMetrics(registry prometheus.Registerer) {
	for reason, name := range shedReasonNames {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "escrowd_shed_total", Help: "Connections and requests that the node dropped or refused for lack of a resource.",
			ConstLabels: prometheus.Labels{"reason": name},
		}, func() float64 { return float64(counts[reason].Load()) }))
	}
}

// serveListener serves listener, which wraps socket, and logs all shedding meanwhile.
func (front *frontend) serveListener(listener net.Listener, socket rawio.Listener, logger *slog.Logger) error {
	result := make(chan error)
	go func() { result <- front.http.Serve(listener) }()
	var droppedCount, rejectedCount uint32
	var loggedCounts [shedReasonCount]uint64
	for ticks := time.Tick(sheddingLogInterval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
		}
		front.shedCounts[shedBacklogFull].Add(takeIncrease(&droppedCount, socket.GetDroppedCount()))
		front.shedCounts[shedConnectionLimit].Add(takeIncrease(&rejectedCount, front.http.GetRejectedConnectionsCount()))
		for reason, name := range shedReasonNames {
			if count := takeIncrease(&loggedCounts[reason], front.shedCounts[reason].Load()); count > 0 {
				logger.Warn("shedding load", "reason", name, "count", count)
			}
		}
	}
}

// takeIncrease returns 0 for a counter that has wrapped or been reset.
func takeIncrease[Count uint32 | uint64](previous *Count, current Count) uint64 {
	increase := current - min(current, *previous)
	*previous = current
	return uint64(increase)
}
