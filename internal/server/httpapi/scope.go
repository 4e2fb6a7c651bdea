package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// What a restricted token may do. A route or operation that this file does not name is forbidden to it.

var (
	errOutOfScope    = errors.New("outside the token's scope")
	scopedOperations = []protocol.Operation{
		protocol.OperationGrant, protocol.OperationGetGrant, protocol.OperationConfirm, protocol.OperationExtend, protocol.OperationRelease,
		protocol.OperationCancel, protocol.OperationAdjust, protocol.OperationCreatePool, protocol.OperationOpenPool, protocol.OperationClosePool,
		protocol.OperationSchedulePool, protocol.OperationPlacePool, protocol.OperationAmend,
	}
)

// admitScope reports whether the token's scope has the route and its pool. If not, it rejects the request.
func (server *Server) admitScope(exchange *Exchange, route *Route) bool {
	if !exchange.scope.IsRestricted() {
		return true
	}
	err := exchange.applyScopeToRoute(route)
	if err != nil {
		server.Reject(exchange, ProblemForbidden, err.Error())
	}
	return err == nil
}

func (exchange *Exchange) applyScopeToRoute(route *Route) error {
	switch route.Pattern {
	case idsPath, "/v1/batch", linestream.Path, eventsPath, "/v1/cluster":
		return nil
	case "/v1/pools", "/v1/audits":
		if prefix := exchange.query.Get("prefix"); !strings.HasPrefix(exchange.scope.PoolPrefix, prefix) {
			return checkPoolScope(exchange.scope, "prefix", prefix)
		}
		if exchange.query == nil {
			exchange.query = url.Values{}
		}
		exchange.query.Set("prefix", exchange.scope.PoolPrefix)
		return nil
	case "/v1/pools/{pool}", "/v1/pools/{pool}/adjustments", "/v1/pools/{pool}/audit", "/v1/pools/{pool}/grants",
		"/v1/pools/{pool}/open", "/v1/pools/{pool}/close", "/v1/pools/{pool}/schedule", "/v1/pools/{pool}/placement":
		if route.Method == http.MethodDelete && (exchange.scope.Channel != "" || exchange.scope.IDPrefix != "") {
			return fmt.Errorf("a deletion also deletes ids that are %w", errOutOfScope)
		}
		return checkPoolScope(exchange.scope, "pool", exchange.parameter)
	}
	if route.IsGrantCall() {
		return nil
	}
	return fmt.Errorf("route=%s is %w", route.Pattern, errOutOfScope)
}

func checkPoolScope(scope credentials.Scope, fieldName, pool string) error {
	if scope.HasPool(pool) {
		return nil
	}
	return fmt.Errorf("%s=%q is %w: expected the prefix %q", fieldName, pool, errOutOfScope, scope.PoolPrefix)
}

// applyScope checks a parsed request of any entrance. It adds the token's channel, and what the id's home must check.
func applyScope(scope credentials.Scope, request *protocol.Request) error {
	if !scope.IsRestricted() {
		return nil
	}
	if !slices.Contains(scopedOperations, request.Operation) {
		return fmt.Errorf("operation=%s is %w", GetOperationName(request.Operation), errOutOfScope)
	}
	for _, item := range request.ListItems() {
		if item.Pool != "" && !scope.HasPool(item.Pool) {
			return checkPoolScope(scope, "pool", item.Pool)
		}
	}
	if parent := protocol.GetParent(request.GetAncestors()); parent != "" && !scope.HasPool(parent) {
		return checkPoolScope(scope, "parent", parent)
	}
	if request.ID != "" && !scope.HasID(request.ID) {
		return fmt.Errorf("id=%q is %w: expected the prefix %q, after any @SITE: part", request.ID, errOutOfScope, scope.IDPrefix)
	}
	if request.Operation == protocol.OperationGrant && scope.Channel != "" {
		if request.Channel = cmp.Or(request.Channel, scope.Channel); request.Channel != scope.Channel {
			return fmt.Errorf("channel=%q is %w: expected %q", request.Channel, errOutOfScope, scope.Channel)
		}
	}
	if request.ID != "" {
		request.Scope = &protocol.GrantScope{PoolPrefix: scope.PoolPrefix, Channel: scope.Channel, SharesIDs: scope.IDPrefix == ""}
	}
	return nil
}

func isGrantInScope(scope credentials.Scope, grant *protocol.Grant) bool {
	return scope.HasID(grant.ID) && protocol.GrantScope{PoolPrefix: scope.PoolPrefix, Channel: scope.Channel}.HasGrant(grant)
}

func isEventInScope(scope credentials.Scope, event *protocol.Event) bool {
	switch {
	case !scope.HasPool(event.GetCommonPoolPrefix()):
		return false
	case event.GrantID != "":
		return isGrantInScope(scope, &protocol.Grant{ID: event.GrantID, Pool: event.Pool, Channel: event.Channel})
	default:
		return event.Type != protocol.EventAdjusted || scope.HasID(event.ChangeID)
	}
}
