package httpapi

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/escrowd/escrowd/internal/server/rawio"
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

// backlogMonitor counts the connection attempts that a full backlog drops.
type backlogMonitor struct {
	rawio.Listener
	wasFull      atomic.Bool
	droppedCount uint32
}

func newBacklogMonitor(listener net.Listener) *backlogMonitor {
	return &backlogMonitor{Listener: rawio.Listener{TCPListener: listener.(*net.TCPListener)}}
}

// Accept misses no overflow, since a full backlog stays full until the next call.
func (monitor *backlogMonitor) Accept() (net.Conn, error) {
	if monitor.IsBacklogFull() {
		monitor.wasFull.Store(true)
	}
	return monitor.Listener.Accept()
}

// takeOverflowCount returns the drops since its last call. The kernel's count includes the stray packets of
// closed connections, so it is ignored unless the backlog has been full.
func (monitor *backlogMonitor) takeOverflowCount() uint64 {
	count, isFull := takeIncrease(&monitor.droppedCount, monitor.GetDroppedCount()), monitor.IsBacklogFull()
	if monitor.wasFull.Swap(false) || isFull {
		return count
	}
	return 0
}

// serveListener serves listener, which wraps socket, and logs all shedding meanwhile.
func (front *Frontend) serveListener(listener net.Listener, socket *backlogMonitor, logger *slog.Logger) error {
	// fasthttp forgets a shutdown that precedes its Serve.
	defer context.AfterFunc(front.lifetime, func() { _ = listener.Close() })()
	result := make(chan error)
	resumer := newResumeListener(front.lifetime, listener.Addr(), idleTimeout-suspendDelay)
	defer resumer.endLifetime()
	go func() { _ = front.http.Serve(resumer) }() // It ends only when resumer is closed.
	go func() { result <- front.http.Serve(clientListener{listener, resumer}) }()
	var loggedCounts [shedReasonCount]uint64
	for ticks := time.Tick(sheddingLogInterval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
		}
		front.shedCounts[shedBacklogFull].Add(socket.takeOverflowCount())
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
