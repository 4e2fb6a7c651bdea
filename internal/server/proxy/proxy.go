// Package proxy gives an application in any language the Go client's path. It serves the HTTP API in plaintext, and
// sends each call on through a client that has the caller's token. It has no token of its own. See journal/proxy.md.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// Config holds the parameters of a Proxy.
type Config struct {
	// Endpoints and TLS are those of client.Config.
	Endpoints []string
	TLS       *tls.Config
	Logger    *slog.Logger
	// AllowedHosts are the names with dots that a Host header may hold.
	AllowedHosts []string

	// itemTimeout replaces timing.ProxyCallTimeout for grant calls in tests.
	itemTimeout time.Duration
}

// Proxy is one running proxy.
type Proxy struct {
	endpoints   []string
	logger      *slog.Logger
	relay       *relay
	monitor     *http.ServeMux
	connections *client.ConnectionPool
	upstreams   *upstreamSet
	readiness   *readiness
	metrics     *metrics
	failures    failureLog
	itemTimeout time.Duration
	// A batch item costs a goroutine, and a single call also a connection.
	batchLimiter, callLimiter *siteLimiter
	// idSite holds the site of the last id, as a string. Only logIDSite uses loggedIDSite.
	idSite atomic.Value
	// preferredSite is nil until a client has learned the site of the first endpoint.
	preferredSite atomic.Pointer[string]
	loggedIDSite  any

	// lifetime ends at the end of Shutdown.
	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup
}

// New returns a proxy that is not yet listening. The caller must call Shutdown.
func New(config Config) *Proxy {
	proxy := &Proxy{endpoints: config.Endpoints, logger: config.Logger, connections: client.NewConnectionPool(config.TLS), monitor: http.NewServeMux()}
	proxy.lifetime, proxy.endLifetime = context.WithCancel(context.Background())
	proxy.upstreams = newUpstreamSet(proxy)
	proxy.readiness = newReadiness(proxy.connections, config.Logger)
	proxy.metrics = newMetrics(proxy)
	proxy.monitor.Handle("/metrics", promhttp.HandlerFor(proxy.metrics.registry, promhttp.HandlerOpts{DisableCompression: true}))
	proxy.monitor.Handle("/healthz", httpapi.MakeHealthHandler(func() error { return nil }))
	proxy.monitor.Handle("/readyz", httpapi.MakeHealthHandler(proxy.readiness.getError))
	proxy.relay = newRelay(relayConfig{
		AcquireUpstream: proxy.acquireUpstream, ObserveResponse: proxy.metrics.observeResponse,
		Monitor: proxy.monitor, Registry: proxy.metrics.registry, AllowedHosts: config.AllowedHosts, Logger: config.Logger,
	})
	proxy.itemTimeout = cmp.Or(config.itemTimeout, timing.ProxyCallTimeout)
	connectionLimit := proxy.relay.GetConnectionLimit()
	proxy.batchLimiter, proxy.callLimiter = newSiteLimiter(maxBatchItems, maxBatchItems), newSiteLimiter(connectionLimit/2, connectionLimit/4)
	proxy.runPeriodically(readinessInterval, func() {
		proxy.readiness.probeNodes(proxy.lifetime, extendEndpoints(proxy.endpoints, proxy.upstreams.listSiteURLs(), math.MaxInt))
	})
	proxy.runPeriodically(failureLogInterval, func() { proxy.failures.writeRecords(proxy.logger) })
	proxy.runPeriodically(failureLogInterval, proxy.logIDSite)
	proxy.runPeriodically(upstreamIdleTimeout, proxy.upstreams.expireUpstreams)
	return proxy
}

// runPeriodically calls action in the background, at once and after each interval.
func (proxy *Proxy) runPeriodically(interval time.Duration, action func()) {
	proxy.background.Go(func() {
		for proxy.lifetime.Err() == nil {
			action()
			select {
			case <-time.After(interval):
			case <-proxy.lifetime.Done():
			}
		}
	})
}

// logIDSite samples the site, because the ids of two pools can alternate between sites while one site is partly down.
func (proxy *Proxy) logIDSite() {
	if site := proxy.idSite.Load(); site != proxy.loggedIDSite {
		proxy.logger.Info("site of new ids", "site", site, "previous_site", proxy.loggedIDSite)
		proxy.loggedIDSite = site
	}
}

func (proxy *Proxy) acquireUpstream(token []byte) (*upstream, error) {
	acquired, err := proxy.upstreams.acquireUpstream(token)
	if err != nil {
		proxy.recordResult("connect", "", err)
		return nil, convertClientError(err)
	}
	return acquired, nil
}

// SetTLS applies config to every later connection to a node.
func (proxy *Proxy) SetTLS(config *tls.Config) { proxy.connections.SetTLS(config) }

// GetMonitorHandler returns the handler of /metrics, /healthz and /readyz, for a listener that must accept no tokens.
func (proxy *Proxy) GetMonitorHandler() http.Handler { return proxy.monitor }

// Serve accepts connections from a TCP listener until Shutdown, and then returns nil.
func (proxy *Proxy) Serve(listener net.Listener) error {
	return proxy.relay.ServePlaintext(listener, proxy.logger)
}

// MarkStopping makes /readyz fail. Calls are served until Shutdown.
func (proxy *Proxy) MarkStopping() { proxy.readiness.isStopping.Store(true) }

// Shutdown closes the listener and waits until every request in progress has its response or ctx ends.
func (proxy *Proxy) Shutdown(ctx context.Context) error {
	err := proxy.relay.Shutdown(ctx)
	proxy.endLifetime()
	proxy.background.Wait()
	proxy.failures.writeRecords(proxy.logger)
	proxy.connections.CloseIdleConnections()
	return err
}
