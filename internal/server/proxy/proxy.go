// Package proxy gives an application in any language the Go client's path. It serves the HTTP API in plaintext, and
// sends each call on through a client that has the caller's token. It has no token of its own. See journal/proxy.md.
package proxy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"

	"github.com/escrowd/escrowd/client"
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
}

// Proxy is one running proxy.
type Proxy struct {
	relay     *httpapi.Relay
	upstreams *upstreamSet
}

// New returns a proxy that is not yet listening.
func New(config Config) *Proxy {
	upstreams := newUpstreamSet(client.Config{Endpoints: config.Endpoints, TLS: config.TLS, ReturnOverload: true}, config.Logger)
	return &Proxy{upstreams: upstreams, relay: httpapi.NewRelay(httpapi.RelayConfig{
		AllowedHosts: config.AllowedHosts, Logger: config.Logger,
		AcquireUpstream: func(token []byte) (httpapi.Upstream, error) {
			acquired, err := upstreams.acquireUpstream(token)
			return acquired, convertClientError(err)
		},
	})}
}

// Serve accepts connections from a TCP listener until Shutdown, and then returns nil.
func (proxy *Proxy) Serve(listener net.Listener) error { return proxy.relay.Serve(listener) }

// Shutdown closes the listener and waits until every request in progress has its response or ctx ends.
func (proxy *Proxy) Shutdown(ctx context.Context) error {
	defer proxy.upstreams.closeAll()
	return proxy.relay.Shutdown(ctx)
}
