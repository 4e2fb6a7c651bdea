package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/client"
)

const (
	readinessInterval = time.Second
	// readinessTimeout allows for a new TLS connection to a distant site.
	readinessTimeout = 2 * time.Second
)

var (
	errStarting = errors.New("the proxy is starting")
	errStopping = errors.New("the proxy is stopping")
)

// readiness tracks whether the proxy can reach a ready node. It does not depend on callers' traffic, which an
// orchestrator withholds from a proxy that is not ready.
type readiness struct {
	connections *client.ConnectionPool
	logger      *slog.Logger
	isStopping  atomic.Bool
	lastErr     atomic.Pointer[error]
	// readyURL is the node that was ready last time, or "". Only probeNodes uses it.
	readyURL string
}

func newReadiness(connections *client.ConnectionPool, logger *slog.Logger) *readiness {
	readiness := &readiness{connections: connections, logger: logger}
	readiness.lastErr.Store(&errStarting)
	return readiness
}

// getError returns nil if the proxy is ready.
func (readiness *readiness) getError() error {
	if readiness.isStopping.Load() {
		return errStopping
	}
	return *readiness.lastErr.Load()
}

// probeNodes costs one request while the same node stays ready.
func (readiness *readiness) probeNodes(ctx context.Context, urls []string) {
	if readiness.readyURL != "" {
		if _, err := readiness.findReadyNode(ctx, []string{readiness.readyURL}); err == nil {
			return
		}
	}
	var err error
	if readiness.readyURL, err = readiness.findReadyNode(ctx, urls); ctx.Err() != nil {
		return
	}
	switch previousErr := *readiness.lastErr.Swap(&err); {
	case err == nil && previousErr != nil:
		readiness.logger.Info("ready", "url", readiness.readyURL)
	case err != nil && (previousErr == nil || errors.Is(previousErr, errStarting)):
		readiness.logger.Error("not ready", "error", err)
	}
}

// findReadyNode probes urls concurrently. If none is ready, the error is that of the first.
func (readiness *readiness) findReadyNode(ctx context.Context, urls []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	errs, completed := make([]error, len(urls)), make(chan int, len(urls))
	for index, url := range urls {
		go func() {
			errs[index] = readiness.connections.CheckReadiness(ctx, url)
			completed <- index
		}()
	}
	for range urls {
		if index := <-completed; errs[index] == nil {
			return urls[index], nil
		}
	}
	return "", fmt.Errorf("none of %d known URLs has a ready node; url=%s: %w", len(urls), urls[0], errs[0])
}
