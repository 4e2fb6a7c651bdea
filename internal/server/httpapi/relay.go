package httpapi

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// RelayConfig holds the parameters of a Relay.
type RelayConfig struct {
	// AcquireUpstream is called for each request of the API. It must not keep token.
	AcquireUpstream func(token []byte) (Upstream, error)
	// ObserveResponse is called at the end of each response. method and route are "" for a request without a route.
	ObserveResponse func(method, route string, status int, duration time.Duration)
	// Monitor serves /metrics, /healthz and /readyz, without a token.
	Monitor http.Handler
	// Registry gets escrowd_shed_total.
	Registry prometheus.Registerer
	Logger   *slog.Logger
	// AllowedHosts are the names with dots that a Host header may hold.
	AllowedHosts []string
}

// Relay is the HTTP server of a proxy. It has a node's routes, limits and parsers, and passes each valid call to an Upstream.
type Relay struct {
	*frontend
	config        RelayConfig
	handleMonitor fasthttp.RequestHandler
	// handlers is indexed like routes, and is nil for a route that only a node serves.
	handlers []relayHandler
}

type relayHandler func(*Relay, *exchange, *route, Upstream)

// NewRelay returns a relay that is not yet listening.
func NewRelay(config RelayConfig) *Relay {
	relay := &Relay{config: config, handleMonitor: fasthttpadaptor.NewFastHTTPHandler(config.Monitor)}
	relay.frontend = newFrontend(relay.handleRequest, func(*problem) {}, config.Logger)
	relay.shedCounts.registerMetrics(config.Registry)
	for index := range routes {
		relay.handlers = append(relay.handlers, selectRelayHandler(routes[index].pattern))
	}
	return relay
}

func selectRelayHandler(pattern string) relayHandler {
	switch pattern {
	case idsPath:
		return (*Relay).handleIDs
	case "/v1/batch":
		return (*Relay).handleBatch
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
	if strings.HasPrefix(pattern, "/v1/pools") || pattern == "/v1/audits" || pattern == "/v1/cluster" || pattern == "/v1/cluster/status" {
		return (*Relay).relayRequest
	}
	return nil
}

// RelayedRoute describes a route that a Relay passes to its upstream.
type RelayedRoute struct {
	Method, Pattern string
	Role            credentials.Role
	QueryNames      []string
	HasBody         bool
}

// ListRelayedRoutes lets a proxy's tests cover every route.
func ListRelayedRoutes() (relayed []RelayedRoute) {
	for _, route := range routes {
		if selectRelayHandler(route.pattern) != nil {
			relayed = append(relayed, RelayedRoute{route.method, route.pattern, route.role, route.queryNames, route.hasBody})
		}
	}
	return relayed
}

// GetConnectionLimit returns the number of connections above which a new one is refused.
func (relay *Relay) GetConnectionLimit() int { return relay.connectionLimit }

// Serve accepts connections from a TCP listener until Shutdown, and then returns nil.
func (relay *Relay) Serve(listener net.Listener) error {
	socket, logger := newBacklogMonitor(listener), relay.config.Logger
	return relay.serveListener(relay.wrapListener(socket, logger), socket, logger)
}

// Shutdown closes the listener and waits until every request in progress has its response or ctx ends.
func (relay *Relay) Shutdown(ctx context.Context) error {
	return relay.drainConnections(ctx)
}

func (relay *Relay) handleRequest(request *fasthttp.RequestCtx) {
	exchange := exchangePool.Get().(*exchange)
	exchange.http = request
	route := relay.findRoute(exchange)
	if route == nil || !relay.admitCaller(exchange, route) || !relay.forwardRequest(exchange, route) {
		discardBody(request)
	}
	relay.observeResponse(exchange, route)
	relay.releaseBody(exchange)
	exchange.http = nil
	exchangePool.Put(exchange)
}

func (relay *Relay) observeResponse(exchange *exchange, route *route) {
	method, pattern, status, startedAt := "", "", exchange.http.Response.StatusCode(), exchange.http.Time()
	if route != nil {
		method, pattern = route.method, route.pattern
	}
	exchange.runAfterResponse(func() { relay.config.ObserveResponse(method, pattern, status, time.Since(startedAt)) })
}

// admitCaller responds to the requests that must not reach a node, and reports false for them.
func (relay *Relay) admitCaller(exchange *exchange, route *route) bool {
	// The nodes cannot make this check, because they do not get the browser's headers.
	switch originErr := exchange.checkOrigin(relay.isTrustedHost); {
	case originErr != nil && !route.isHealthCheck():
		relay.reject(exchange, problemForbidden, originErr.Error())
	case route.isHealthCheck() || route.pattern == "/metrics":
		discardBody(exchange.http) // The adaptor would buffer a body of any size.
		exchange.http.Request.ResetBody()
		relay.handleMonitor(exchange.http)
	case relay.handlers[route.index] == nil:
		relay.reject(exchange, problemNotFound, fmt.Sprintf("route=%s is served only by nodes, and this is a proxy", route.pattern))
	default:
		return true
	}
	return false
}

func (relay *Relay) isTrustedHost(host []byte) bool {
	return isUnregistrableHost(host) || matchHost(host, relay.config.AllowedHosts...)
}

// forwardRequest reports whether it has read the whole body. Like a node, it checks the token first.
func (relay *Relay) forwardRequest(exchange *exchange, route *route) bool {
	upstream, err := relay.config.AcquireUpstream(parseBearerToken(exchange.http.Request.Header.Peek("Authorization")))
	if err != nil {
		exchange.writeResult(relay.convertUpstreamError(err))
		return false
	}
	defer exchange.runAfterResponse(upstream.ReleaseReference)
	if !relay.readBody(exchange) {
		return false
	}
	switch {
	case !relay.admitInput(exchange, route):
	case route.role == credentials.RoleSell && !upstream.CanSell():
		relay.relayRequest(exchange, route, upstream) // Only a node can name the token's role in the 403.
	default:
		relay.handlers[route.index](relay, exchange, route, upstream)
	}
	return true
}

func (relay *Relay) handleIDs(exchange *exchange, _ *route, upstream Upstream) {
	relay.writeIDs(exchange, func(pool string, ids []string) {
		for index := range ids {
			ids[index] = upstream.NewID(pool)
		}
	})
}
