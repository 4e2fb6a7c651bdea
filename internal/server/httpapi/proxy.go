package httpapi

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/rawio"
)

// ProxyConfig holds the parameters of a Proxy.
type ProxyConfig struct {
	// Endpoints and TLS are those of client.Config.
	Endpoints []string
	TLS       *tls.Config
	Logger    *slog.Logger
	// AllowedHosts are the names with dots that a Host header may hold.
	AllowedHosts []string
}

// Proxy serves the API in plaintext beside an application, and sends each call on through a Go client that has
// the caller's token. It has no credentials or state of its own. See journal/proxy.md.
type Proxy struct {
	*frontend
	allowedHosts []string
	upstreams    *upstreamSet
	batchItems   *semaphore.Weighted
	// handlers is indexed like routes, and is nil for a route that only a node serves.
	handlers []proxyHandler
}

type proxyHandler func(*Proxy, *exchange, *route, *upstream)

// NewProxy returns a proxy that is not yet listening.
func NewProxy(config ProxyConfig) *Proxy {
	proxy := &Proxy{
		allowedHosts: config.AllowedHosts,
		upstreams:    newUpstreamSet(client.Config{Endpoints: config.Endpoints, TLS: config.TLS, ReturnOverload: true}, config.Logger),
		batchItems:   semaphore.NewWeighted(maxProxyBatchItems),
	}
	proxy.frontend = newFrontend(proxy.handleRequest, func(*problem) {}, config.Logger)
	for index := range routes {
		proxy.handlers = append(proxy.handlers, selectProxyHandler(routes[index].pattern))
	}
	return proxy
}

func selectProxyHandler(pattern string) proxyHandler {
	switch pattern {
	case idsPath:
		return (*Proxy).handleIDs
	case "/v1/batch":
		return (*Proxy).handleBatch
	case "/v1/grants":
		return makeItemHandler((*exchange).parseGrantCall)
	case "/v1/grants/{id}/releases":
		return makeItemHandler((*exchange).parseReleaseCall)
	case "/v1/grants/{id}/confirm":
		return makeItemHandler(makeIDParser(protocol.OperationConfirm))
	case "/v1/grants/{id}/cancel":
		return makeItemHandler(makeIDParser(protocol.OperationCancel))
	case "/v1/grants/{id}":
		return makeItemHandler(makeIDParser(protocol.OperationGetGrant))
	}
	if strings.HasPrefix(pattern, "/v1/pools") || pattern == "/v1/cluster" {
		return (*Proxy).relayRequest
	}
	return nil
}

// Serve accepts connections from a TCP listener until Shutdown, and then returns nil.
func (proxy *Proxy) Serve(listener net.Listener) error {
	socket, logger := newBacklogMonitor(listener), proxy.upstreams.logger
	return proxy.serveListener(rawio.NewRetryingListener(socket, logger), socket, logger)
}

// Shutdown closes the listener and waits until every request in progress has its response or ctx ends.
func (proxy *Proxy) Shutdown(ctx context.Context) error {
	defer proxy.upstreams.closeAll()
	return proxy.http.ShutdownWithContext(ctx)
}

func (proxy *Proxy) handleRequest(request *fasthttp.RequestCtx) {
	exchange := exchangePool.Get().(*exchange)
	exchange.http = request
	if route := proxy.findRoute(exchange); route == nil || !proxy.admitCaller(exchange, route) || !proxy.forwardRequest(exchange, route) {
		discardBody(request)
	}
	proxy.releaseBody(exchange)
	exchange.http = nil
	exchangePool.Put(exchange)
}

// admitCaller responds to the requests that must not reach a node, and reports false for them.
func (proxy *Proxy) admitCaller(exchange *exchange, route *route) bool {
	if !proxy.admitConnection(exchange, 0) {
		return false
	}
	// The nodes cannot make this check, because they do not get the browser's headers.
	switch originErr := exchange.checkOrigin(proxy.isTrustedHost); {
	case route.isHealthCheck():
		exchange.writeHealth()
	case proxy.handlers[route.index] == nil:
		proxy.reject(exchange, problemNotFound, fmt.Sprintf("route=%s is served only by nodes, and this is a proxy", route.pattern))
	case originErr != nil:
		proxy.reject(exchange, problemForbidden, originErr.Error())
	default:
		return true
	}
	return false
}

func (proxy *Proxy) isTrustedHost(host []byte) bool {
	return isUnregistrableHost(host) || matchHost(host, proxy.allowedHosts...)
}

// forwardRequest reports whether it has read the whole body. Like a node, it checks the token first.
func (proxy *Proxy) forwardRequest(exchange *exchange, route *route) bool {
	upstream, err := proxy.upstreams.acquireUpstream(parseBearerToken(exchange.http.Request.Header.Peek("Authorization")))
	if err != nil {
		exchange.writeResponse(convertClientError(err))
		return false
	}
	defer upstream.releaseReference()
	if !proxy.readBody(exchange) {
		return false
	}
	switch {
	case !proxy.admitInput(exchange, route):
	case route.role == credentials.RoleSell && !upstream.canSell:
		proxy.relayRequest(exchange, route, upstream) // Only a node can name the token's role in the 403.
	default:
		proxy.handlers[route.index](proxy, exchange, route, upstream)
	}
	return true
}

func (proxy *Proxy) handleIDs(exchange *exchange, _ *route, upstream *upstream) {
	proxy.writeIDs(exchange, upstream.client.NewIDForPool)
}
