package httpapi

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/dashboard"
)

// rolePublic marks the routes that need no token.
const rolePublic credentials.Role = 0

// Route is one method and path pattern. A pattern has at most one {parameter}.
type Route struct {
	Method  string
	Pattern string
	Role    credentials.Role
	handle  func(*Server, *Exchange)
	// parseCall is set for a call on one grant, and compileRoutes derives handle from it.
	parseCall callParser
	// QueryNames and HasBody describe the input that handle reads. API routes reject any other.
	QueryNames []string
	HasBody    bool
	// isLargeRead marks a route that reads every node or shard, and holds memory in proportion.
	isLargeRead bool
	// requiresChunks marks a route whose truncated response only the lack of a final chunk reveals.
	requiresChunks bool

	index int
	class admission.Class
	isAPI bool
	// prefix, parameterName and suffix are the parts of pattern.
	prefix, parameterName, suffix string
}

// routes is searched in order, so the frequent ones come first. A router library is of no use here,
// because an id such as ".." or "a%2Fb" needs the path exactly as it was sent.
var routes = compileRoutes([]Route{
	{Method: http.MethodPost, Pattern: "/v1/grants", Role: credentials.RoleSell, parseCall: (*Exchange).parseGrantCall, HasBody: true},
	{Method: http.MethodPost, Pattern: idsPath, Role: credentials.RoleSell, handle: (*Server).handleIDs, HasBody: true},
	{Method: http.MethodPost, Pattern: batchPath, Role: credentials.RoleSell, handle: (*Server).handleBatch, HasBody: true},
	{Method: http.MethodGet, Pattern: "/v1/pools/{pool}", Role: credentials.RoleRead, handle: (*Server).handleGetPool},
	{Method: http.MethodPost, Pattern: "/v1/grants/{id}/releases", Role: credentials.RoleSell, parseCall: (*Exchange).parseReleaseCall, HasBody: true},
	{Method: http.MethodPost, Pattern: "/v1/grants/{id}/confirm", Role: credentials.RoleSell, parseCall: (*Exchange).parseConfirmCall, HasBody: true},
	{Method: http.MethodPost, Pattern: "/v1/grants/{id}/cancel", Role: credentials.RoleSell, parseCall: (*Exchange).parseCancelCall, HasBody: true},
	{Method: http.MethodPost, Pattern: "/v1/grants/{id}/extensions", Role: credentials.RoleSell, parseCall: (*Exchange).parseExtensionCall, HasBody: true},
	{Method: http.MethodPost, Pattern: "/v1/grants/{id}/amendments", Role: credentials.RoleSell, parseCall: (*Exchange).parseAmendmentCall, HasBody: true},
	{Method: http.MethodGet, Pattern: "/v1/grants/{id}", Role: credentials.RoleRead, parseCall: (*Exchange).parseGetCall},
	{Method: http.MethodGet, Pattern: "/v1/pools", Role: credentials.RoleRead, handle: (*Server).handleListPools, QueryNames: []string{"prefix", repeatableQueryName, "deleted", "cursor", "limit"}},
	{Method: http.MethodPut, Pattern: "/v1/pools/{pool}", Role: credentials.RoleAdmin, handle: (*Server).handleCreatePool, HasBody: true},
	{Method: http.MethodDelete, Pattern: "/v1/pools/{pool}", Role: credentials.RoleAdmin, handle: (*Server).handleDeletePool, QueryNames: []string{"force"}},
	{Method: http.MethodPost, Pattern: "/v1/pools/{pool}/adjustments", Role: credentials.RoleAdmin, handle: (*Server).handleAdjustment, HasBody: true},
	{Method: http.MethodPost, Pattern: "/v1/pools/{pool}/open", Role: credentials.RoleAdmin, handle: makeSaleHandler(protocol.OperationOpenPool, "pool opening"), HasBody: true},
	{Method: http.MethodPost, Pattern: "/v1/pools/{pool}/close", Role: credentials.RoleAdmin, handle: makeSaleHandler(protocol.OperationClosePool, "pool closing"), HasBody: true},
	{Method: http.MethodPut, Pattern: "/v1/pools/{pool}/placement", Role: credentials.RoleAdmin, handle: (*Server).handlePlacement, HasBody: true},
	{Method: http.MethodPut, Pattern: "/v1/pools/{pool}/schedule", Role: credentials.RoleAdmin, handle: (*Server).handleSchedule, HasBody: true},
	{Method: http.MethodGet, Pattern: "/v1/pools/{pool}/audit", Role: credentials.RoleRead, handle: (*Server).handleAudit},
	{Method: http.MethodGet, Pattern: eventsPath, Role: credentials.RoleRead, handle: (*Server).handleEvents, QueryNames: []string{"site", "cursor", "limit", "wait_ms"}, isLargeRead: true},
	{Method: http.MethodGet, Pattern: "/v1/audits", Role: credentials.RoleRead, handle: (*Server).handleAuditPage, QueryNames: []string{"prefix", "cursor", "limit"}},
	{Method: http.MethodGet, Pattern: "/v1/pools/{pool}/grants", Role: credentials.RoleRead, handle: (*Server).handleExport, QueryNames: []string{"state", "partial"}, isLargeRead: true, requiresChunks: true},
	{Method: http.MethodGet, Pattern: linestream.Path, Role: credentials.RoleRead, handle: (*Server).handleStream},
	{Method: http.MethodGet, Pattern: "/v1/cluster", Role: credentials.RoleRead, handle: addSiteHeader((*Server).handleGetCluster)},
	{Method: http.MethodPost, Pattern: "/v1/cluster/bootstrap", Role: credentials.RoleAdmin, handle: (*Server).handleBootstrap, QueryNames: []string{"added_only"}},
	{Method: http.MethodPost, Pattern: "/v1/cluster/finalize-upgrade", Role: credentials.RoleAdmin, handle: (*Server).handleFinalizeUpgrade, isLargeRead: true},
	{Method: http.MethodGet, Pattern: "/v1/cluster/status", Role: credentials.RoleRead, handle: (*Server).handleGetClusterStatus, isLargeRead: true},
	{Method: http.MethodPost, Pattern: "/v1/shards/{shard}/vouch", Role: credentials.RoleAdmin, handle: (*Server).handleVouch},
	{Method: http.MethodPost, Pattern: RecoveryPath, Role: credentials.RoleAdmin, handle: (*Server).handleRecoveryStep, HasBody: true},
	{Method: http.MethodGet, Pattern: PoolChangesPath, Role: credentials.RoleRead, handle: (*Server).handlePoolChanges, isLargeRead: true},
	{Method: http.MethodGet, Pattern: "/metrics", Role: credentials.RoleRead, handle: (*Server).handleMetrics},
	{Method: http.MethodGet, Pattern: ProfilePath, Role: credentials.RoleAdmin, handle: (*Server).WriteProfile},
	{Method: http.MethodGet, Pattern: ProfilePath + "{profile}", Role: credentials.RoleAdmin, handle: (*Server).WriteProfile, isLargeRead: true},
	{Method: http.MethodGet, Pattern: "/healthz", Role: rolePublic, handle: (*Server).handleHealth},
	{Method: http.MethodGet, Pattern: "/readyz", Role: rolePublic, handle: (*Server).handleReadiness},
	{Method: http.MethodGet, Pattern: "/openapi.yaml", Role: rolePublic, handle: (*Server).handleDescription},
	{Method: http.MethodGet, Pattern: "/", Role: rolePublic, handle: (*Server).handleAsset},
	{Method: http.MethodGet, Pattern: "/assets/{file}", Role: rolePublic, handle: (*Server).handleAsset},
	{Method: http.MethodGet, Pattern: "/dashboard/overview", Role: credentials.RoleRead, handle: (*Server).handleOverview, isLargeRead: true},
	{Method: http.MethodGet, Pattern: "/dashboard/pools", Role: credentials.RoleRead, handle: (*Server).handleBusiestPools, isLargeRead: true},
	{Method: http.MethodGet, Pattern: dashboard.ReportPath, Role: credentials.RoleRead, handle: (*Server).handleReport},
	{Method: http.MethodPost, Pattern: "/dashboard/faults", Role: credentials.RoleAdmin, handle: (*Server).handleFault},
})

func compileRoutes(routes []Route) []Route {
	for index := range routes {
		route := &routes[index]
		var rest string
		route.index = index
		if route.IsGrantCall() {
			route.handle = makeCallHandler(route.parseCall)
		}
		route.prefix, rest, _ = strings.Cut(route.Pattern, "{")
		route.parameterName, route.suffix, _ = strings.Cut(rest, "}")
		route.class = selectClass(route)
		route.isAPI = strings.HasPrefix(route.Pattern, "/v1/")
		if name, found := pathParameterAliases[route.parameterName]; found {
			route.QueryNames = append(route.QueryNames, name)
		}
	}
	return routes
}

// matchMethod accepts HEAD for GET, and OPTIONS, which is the default of HAProxy's checks, on the health routes.
func (route *Route) matchMethod(method []byte) bool {
	switch string(method) {
	case http.MethodHead:
		return route.Method == http.MethodGet
	case http.MethodOptions:
		return route.IsHealthCheck()
	}
	return string(method) == route.Method
}

// ListRoutes returns a copy of the route table.
func ListRoutes() []Route { return slices.Clone(routes) }

// IsGrantCall reports whether the route is a call on one grant, which has an equivalent on the stream.
func (route *Route) IsGrantCall() bool { return route.parseCall != nil }

// IsHealthCheck reports whether the route is /healthz or /readyz.
func (route *Route) IsHealthCheck() bool {
	return route.Pattern == "/healthz" || route.Pattern == "/readyz"
}

// matchPath returns the route's parameter, still percent-encoded.
func (route *Route) matchPath(path []byte) (parameter []byte, matched bool) {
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

// FindRoute sets exchange.parameter and returns the request's route, or rejects the request and
// returns nil.
func (front *Frontend) FindRoute(exchange *Exchange) *Route {
	path, method := exchange.http.URI().PathOriginal(), exchange.http.Method()
	for index := range routes {
		route := &routes[index]
		if !route.matchMethod(method) {
			continue
		}
		if parameter, matched := route.matchPath(path); matched {
			if err := exchange.setParameter(route.parameterName, parameter); err != nil {
				front.Reject(exchange, problemInvalidRequest, err.Error())
				return nil
			}
			return route
		}
	}
	front.rejectUnrouted(exchange, method, path)
	return nil
}

func (exchange *Exchange) setParameter(name string, encoded []byte) (err error) {
	if name == "" {
		exchange.parameter = ""
		return nil
	}
	if exchange.parameter, err = url.PathUnescape(string(encoded)); err != nil {
		return fmt.Errorf("%s=%q has an invalid percent-encoding", name, formatExcerpt(encoded))
	}
	return validateName(name, exchange.parameter)
}

func (front *Frontend) rejectUnrouted(exchange *Exchange, method, path []byte) {
	var allowedMethods []string
	for index := range routes {
		if _, matched := routes[index].matchPath(path); matched {
			allowedMethods = append(allowedMethods, routes[index].Method)
		}
	}
	if len(allowedMethods) == 0 {
		front.Reject(exchange, ProblemNotFound, fmt.Sprintf("path=%q is not part of the API", formatExcerpt(path)))
		return
	}
	allowed := strings.Join(allowedMethods, ", ")
	exchange.http.Response.Header.Set("Allow", allowed)
	front.Reject(exchange, problemMethodNotAllowed, fmt.Sprintf("method=%s is not allowed: expected %s", formatExcerpt(method), allowed))
}

// GetQuery returns the parameters that FormatTarget encodes. The caller may change them.
func (exchange *Exchange) GetQuery() url.Values {
	if exchange.query == nil {
		exchange.query = url.Values{}
	}
	return exchange.query
}

// FormatTarget encodes the path again, because net/http would decode the slashes of one that has other raw bytes.
func (exchange *Exchange) FormatTarget(route *Route) string {
	parameter, query := exchange.parameter, url.Values{}
	maps.Copy(query, exchange.query)
	// A balancer that decodes "show%2Faudit" would name the audit of "show".
	if alias, hasAlias := pathParameterAliases[route.parameterName]; hasAlias && (query.Has(alias) || strings.Contains(parameter, "/") || !pathname.IsSafe(parameter)) {
		query.Set(alias, parameter)
		parameter = pathname.Placeholder
	}
	target := route.prefix + url.PathEscape(parameter) + route.suffix
	if len(query) > 0 {
		target += "?" + exchange.encodeQuery(query)
	}
	return target
}

// encodeQuery keeps the caller's encoding of each parameter. url.Values.Encode can triple its length, beyond a node's header limit.
func (exchange *Exchange) encodeQuery(query url.Values) string {
	if len(exchange.query) == 0 {
		return query.Encode()
	}
	isForbidden := func(character rune) bool { return character < ' ' || character == '#' || character == 0x7f }
	receivedPairs := map[string]string{} // By canonical encoding.
	for pair := range strings.SplitSeq(string(exchange.http.URI().QueryString()), "&") {
		if parsed, err := url.ParseQuery(pair); err == nil && !strings.ContainsFunc(pair, isForbidden) {
			if canonical := parsed.Encode(); len(pair) < len(cmp.Or(receivedPairs[canonical], canonical)) {
				receivedPairs[canonical] = strings.ReplaceAll(pair, " ", "+")
			}
		}
	}
	pairs := strings.Split(query.Encode(), "&")
	for index, canonical := range pairs {
		pairs[index] = cmp.Or(receivedPairs[canonical], canonical)
	}
	return strings.Join(pairs, "&")
}
