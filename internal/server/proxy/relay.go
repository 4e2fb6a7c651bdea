package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// relayConfig holds the parameters of a relay.
type relayConfig struct {
	// AcquireUpstream is called for each request of the API. It must not keep token.
	AcquireUpstream func(token []byte) (*upstream, error)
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

// relay is the HTTP server of a proxy. It has a node's routes, limits and parsers, and passes each valid call to an upstream.
type relay struct {
	*httpapi.Frontend
	config        relayConfig
	handleMonitor fasthttp.RequestHandler
	pools         *poolTable
	// eventSlots has an element for each read of the feed in progress.
	eventSlots chan struct{}
	// lifetime ends when Shutdown starts.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

type relayHandler func(*relay, *httpapi.Exchange, *httpapi.Route, *upstream)

// newRelay returns a relay that is not yet listening.
func newRelay(config relayConfig) *relay {
	relay := &relay{config: config, pools: newPoolTable(config.Registry), handleMonitor: fasthttpadaptor.NewFastHTTPHandler(config.Monitor)}
	relay.lifetime, relay.endLifetime = context.WithCancel(context.Background())
	relay.Frontend = httpapi.NewFrontend(relay.handleRequest, func(*httpapi.Problem) {}, config.Logger)
	relay.eventSlots = make(chan struct{}, min(maxEventReads, relay.GetConnectionLimit()/connectionsPerEventRead))
	relay.RegisterMetrics(config.Registry)
	return relay
}

// selectRelayHandler returns nil for a route that only a node serves.
func selectRelayHandler(route *httpapi.Route) relayHandler {
	if route.IsGrantCall() {
		return (*relay).handleGrantCall
	}
	switch route.Pattern {
	case "/v1/ids":
		return (*relay).handleIDs
	case "/v1/batch":
		return (*relay).handleBatch
	case "/v1/pools/{pool}":
		return (*relay).handlePool
	case "/v1/pools":
		return (*relay).handlePoolList
	case "/v1/events":
		return (*relay).handleEvents
	case httpapi.ProfilePath, httpapi.ProfilePath + "{profile}":
		return (*relay).handleProfile
	case "/v1/audits", "/v1/cluster", "/v1/cluster/status":
		return (*relay).relayRequest
	}
	if strings.HasPrefix(route.Pattern, "/v1/pools") {
		return (*relay).relayRequest
	}
	return nil
}

// Shutdown closes the listener and waits until every request in progress has its response or ctx ends.
func (relay *relay) Shutdown(ctx context.Context) error {
	relay.endLifetime()
	relay.pools.table.Close()
	return relay.DrainConnections(ctx)
}

func (relay *relay) handleRequest(request *fasthttp.RequestCtx) {
	exchange := httpapi.AcquireExchange(request)
	route := relay.FindRoute(exchange)
	if route == nil || !relay.admitCaller(exchange, route) || !relay.forwardRequest(exchange, route) {
		httpapi.DiscardBody(request)
	}
	relay.observeResponse(exchange, route)
	relay.ReleaseExchange(exchange)
}

func (relay *relay) observeResponse(exchange *httpapi.Exchange, route *httpapi.Route) {
	method, pattern, status, startedAt := "", "", exchange.GetRequestCtx().Response.StatusCode(), exchange.GetRequestCtx().Time()
	if route != nil {
		method, pattern = route.Method, route.Pattern
	}
	exchange.RunAfterResponse(func() { relay.config.ObserveResponse(method, pattern, status, time.Since(startedAt)) })
}

// admitCaller responds to the requests that must not reach a node, and reports false for them.
func (relay *relay) admitCaller(exchange *httpapi.Exchange, route *httpapi.Route) bool {
	// The nodes cannot make this check, because they do not get the browser's headers.
	switch originErr := exchange.CheckOrigin(relay.isTrustedHost); {
	case originErr != nil && !route.IsHealthCheck():
		relay.Reject(exchange, httpapi.ProblemForbidden, originErr.Error())
	case route.IsHealthCheck() || route.Pattern == "/metrics":
		if !relay.WaitForRouteAdmission(exchange, route) {
			break
		}
		httpapi.DiscardBody(exchange.GetRequestCtx()) // The adaptor would buffer a body of any size.
		exchange.GetRequestCtx().Request.ResetBody()
		relay.handleMonitor(exchange.GetRequestCtx())
	case selectRelayHandler(route) == nil:
		relay.Reject(exchange, httpapi.ProblemNotFound, fmt.Sprintf("route=%s is served only by nodes, and this is a proxy", route.Pattern))
	default:
		return true
	}
	return false
}

func (relay *relay) isTrustedHost(host []byte) bool {
	return httpapi.IsAllowedHost(host, relay.config.AllowedHosts)
}

// forwardRequest reports whether it has read the whole body. Like a node, it checks the token first.
func (relay *relay) forwardRequest(exchange *httpapi.Exchange, route *httpapi.Route) bool {
	upstream, err := relay.config.AcquireUpstream(httpapi.ParseBearerToken(exchange.GetRequestCtx().Request.Header.Peek("Authorization")))
	if err != nil {
		exchange.WriteResult(relay.convertUpstreamError(err))
		return false
	}
	defer exchange.RunAfterResponse(upstream.ReleaseReference)
	if !relay.AdmitRequest(exchange, route) {
		return false
	}
	switch {
	case !relay.AdmitInput(exchange, route):
	case route.Role == credentials.RoleSell && !upstream.CanSell():
		relay.relayRequest(exchange, route, upstream) // Only a node can name the token's role in the 403.
	default:
		selectRelayHandler(route)(relay, exchange, route, upstream)
	}
	return true
}

func (relay *relay) handleIDs(exchange *httpapi.Exchange, _ *httpapi.Route, upstream *upstream) {
	relay.WriteIDs(exchange, func(pool string, ids []string) {
		for index := range ids {
			ids[index] = upstream.NewID(pool)
		}
	})
}
