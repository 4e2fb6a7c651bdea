package httpapi

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/dashboard"
)

// rolePublic marks the routes that need no token.
const rolePublic credentials.Role = 0

// route is one method and path pattern. A pattern has at most one {parameter}.
type route struct {
	method  string
	pattern string
	role    credentials.Role
	handle  func(*Server, *exchange)
	// queryNames and hasBody describe the input that handle reads. API routes reject any other.
	queryNames []string
	hasBody    bool
	// isLargeRead marks a route that reads every node or shard, and holds memory in proportion.
	isLargeRead bool

	index int
	isAPI bool
	// prefix, parameterName and suffix are the parts of pattern.
	prefix, parameterName, suffix string
}

// routes is searched in order, so the frequent ones come first. A router library is of no use here,
// because an id such as ".." or "a%2Fb" needs the path exactly as it was sent.
var routes = compileRoutes([]route{
	{method: http.MethodPost, pattern: "/v1/grants", role: credentials.RoleSell, handle: (*Server).handleGrant, hasBody: true},
	{method: http.MethodPost, pattern: idsPath, role: credentials.RoleSell, handle: (*Server).handleIDs, hasBody: true},
	{method: http.MethodPost, pattern: "/v1/batch", role: credentials.RoleSell, handle: (*Server).handleBatch, hasBody: true},
	{method: http.MethodGet, pattern: "/v1/pools/{pool}", role: credentials.RoleRead, handle: (*Server).handleGetPool},
	{method: http.MethodPost, pattern: "/v1/grants/{id}/releases", role: credentials.RoleSell, handle: (*Server).handleRelease, hasBody: true},
	{method: http.MethodPost, pattern: "/v1/grants/{id}/confirm", role: credentials.RoleSell, handle: makeIDHandler(protocol.OperationConfirm)},
	{method: http.MethodPost, pattern: "/v1/grants/{id}/cancel", role: credentials.RoleSell, handle: makeIDHandler(protocol.OperationCancel)},
	{method: http.MethodGet, pattern: "/v1/grants/{id}", role: credentials.RoleRead, handle: makeIDHandler(protocol.OperationGetGrant)},
	{method: http.MethodGet, pattern: "/v1/pools", role: credentials.RoleRead, handle: (*Server).handleListPools},
	{method: http.MethodPut, pattern: "/v1/pools/{pool}", role: credentials.RoleAdmin, handle: (*Server).handleCreatePool, hasBody: true},
	{method: http.MethodDelete, pattern: "/v1/pools/{pool}", role: credentials.RoleAdmin, handle: (*Server).handleDeletePool, queryNames: []string{"force"}},
	{method: http.MethodPost, pattern: "/v1/pools/{pool}/adjustments", role: credentials.RoleAdmin, handle: (*Server).handleAdjustment, hasBody: true},
	{method: http.MethodGet, pattern: "/v1/pools/{pool}/audit", role: credentials.RoleRead, handle: (*Server).handleAudit},
	{method: http.MethodGet, pattern: "/v1/audits", role: credentials.RoleRead, handle: (*Server).handleAuditPage, queryNames: []string{"prefix", "cursor", "limit"}},
	{method: http.MethodGet, pattern: "/v1/pools/{pool}/grants", role: credentials.RoleRead, handle: (*Server).handleExport, queryNames: []string{"partial"}, isLargeRead: true},
	{method: http.MethodGet, pattern: linestream.Path, role: credentials.RoleRead, handle: (*Server).handleStream},
	{method: http.MethodGet, pattern: "/v1/cluster", role: credentials.RoleRead, handle: (*Server).handleGetCluster},
	{method: http.MethodPost, pattern: "/v1/cluster/bootstrap", role: credentials.RoleAdmin, handle: (*Server).handleBootstrap},
	{method: http.MethodGet, pattern: "/v1/cluster/status", role: credentials.RoleRead, handle: (*Server).handleGetClusterStatus, isLargeRead: true},
	{method: http.MethodPost, pattern: "/v1/shards/{shard}/vouch", role: credentials.RoleAdmin, handle: (*Server).handleVouch},
	{method: http.MethodGet, pattern: "/metrics", role: credentials.RoleRead, handle: (*Server).handleMetrics},
	{method: http.MethodGet, pattern: "/healthz", role: rolePublic, handle: (*Server).handleHealth},
	{method: http.MethodGet, pattern: "/readyz", role: rolePublic, handle: (*Server).handleReadiness},
	{method: http.MethodGet, pattern: "/openapi.yaml", role: rolePublic, handle: (*Server).handleDescription},
	{method: http.MethodGet, pattern: "/", role: rolePublic, handle: (*Server).handleAsset},
	{method: http.MethodGet, pattern: "/assets/{file}", role: rolePublic, handle: (*Server).handleAsset},
	{method: http.MethodGet, pattern: "/dashboard/overview", role: credentials.RoleRead, handle: (*Server).handleOverview, isLargeRead: true},
	{method: http.MethodGet, pattern: "/dashboard/pools", role: credentials.RoleRead, handle: (*Server).handleBusiestPools, isLargeRead: true},
	{method: http.MethodGet, pattern: dashboard.ReportPath, role: credentials.RoleRead, handle: (*Server).handleReport},
	{method: http.MethodPost, pattern: "/dashboard/faults", role: credentials.RoleAdmin, handle: (*Server).handleFault},
})

func compileRoutes(routes []route) []route {
	for index := range routes {
		route := &routes[index]
		var rest string
		route.index = index
		route.prefix, rest, _ = strings.Cut(route.pattern, "{")
		route.parameterName, route.suffix, _ = strings.Cut(rest, "}")
		route.isAPI = strings.HasPrefix(route.pattern, "/v1/")
		if name, found := pathParameterAliases[route.parameterName]; found {
			route.queryNames = append(route.queryNames, name)
		}
	}
	return routes
}

// matchMethod accepts HEAD for GET, and OPTIONS, which is the default of HAProxy's checks, on the health routes.
func (route *route) matchMethod(method []byte) bool {
	switch string(method) {
	case http.MethodHead:
		return route.method == http.MethodGet
	case http.MethodOptions:
		return route.isHealthCheck()
	}
	return string(method) == route.method
}

func (route *route) isHealthCheck() bool {
	return route.pattern == "/healthz" || route.pattern == "/readyz"
}

// matchPath returns the route's parameter, still percent-encoded.
func (route *route) matchPath(path []byte) (parameter []byte, matched bool) {
	end := len(path) - len(route.suffix)
	if end < len(route.prefix) || string(path[:len(route.prefix)]) != route.prefix || string(path[end:]) != route.suffix {
		return nil, false
	}
	parameter = path[len(route.prefix):end]
	if route.parameterName == "" {
		return nil, len(parameter) == 0
	}
	return parameter, bytes.IndexByte(parameter, '/') < 0 || route.parameterName == "id" && shardIDPattern.Match(parameter)
}

// findRoute sets exchange.parameter and returns the request's route, or rejects the request and
// returns nil.
func (front *frontend) findRoute(exchange *exchange) *route {
	path, method := exchange.http.URI().PathOriginal(), exchange.http.Method()
	for index := range routes {
		route := &routes[index]
		if !route.matchMethod(method) {
			continue
		}
		if parameter, matched := route.matchPath(path); matched {
			if err := exchange.setParameter(route.parameterName, parameter); err != nil {
				front.reject(exchange, problemInvalidRequest, err.Error())
				return nil
			}
			return route
		}
	}
	front.rejectUnrouted(exchange, method, path)
	return nil
}

func (exchange *exchange) setParameter(name string, encoded []byte) (err error) {
	if name == "" {
		exchange.parameter = ""
		return nil
	}
	if exchange.parameter, err = url.PathUnescape(string(encoded)); err != nil {
		return fmt.Errorf("%s=%q has an invalid percent-encoding", name, formatExcerpt(encoded))
	}
	return validateName(name, exchange.parameter)
}

func (front *frontend) rejectUnrouted(exchange *exchange, method, path []byte) {
	var allowedMethods []string
	for index := range routes {
		if _, matched := routes[index].matchPath(path); matched {
			allowedMethods = append(allowedMethods, routes[index].method)
		}
	}
	if len(allowedMethods) == 0 {
		front.reject(exchange, problemNotFound, fmt.Sprintf("path=%q is not part of the API", formatExcerpt(path)))
		return
	}
	allowed := strings.Join(allowedMethods, ", ")
	exchange.http.Response.Header.Set("Allow", allowed)
	front.reject(exchange, problemMethodNotAllowed, fmt.Sprintf("method=%s is not allowed: expected %s", formatExcerpt(method), allowed))
}
