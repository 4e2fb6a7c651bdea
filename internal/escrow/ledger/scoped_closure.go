package ledger

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A write to an unused id closes it, so that a delayed grant request cannot follow. If the token shares its ids with other
// scopes, that closure applies only to the grant requests within its scope, and its results are saved under a scoped id.

// refusalMarker is the value of GetRefusalMarkerKey.
type refusalMarker struct {
	isClosed bool
	// closedScopes only grows, because a scoped id contains an index in it.
	closedScopes []protocol.GrantScope
}

func (ledger *Ledger) getRefusalMarker(id string) (marker refusalMarker, found bool, err error) {
	value, found, err := ledger.store.GetRecord(GetRefusalMarkerKey(id))
	if found {
		marker.isClosed, value, err = msgp.ReadBoolBytes(value)
	}
	for found && err == nil && len(value) > 0 {
		var scope protocol.GrantScope
		value, err = scope.UnmarshalMsg(value)
		marker.closedScopes = append(marker.closedScopes, scope)
	}
	return marker, found && err == nil, err
}

func (ledger *Ledger) putRefusalMarker(id string, marker refusalMarker) {
	value := msgp.AppendBool(nil, marker.isClosed)
	for _, scope := range marker.closedScopes {
		value, _ = scope.MarshalMsg(value) // Fails only for types that a GrantScope does not contain.
	}
	ledger.store.PutRecord(GetRefusalMarkerKey(id), value)
}

func (marker *refusalMarker) isClosedFor(request *protocol.Request) bool {
	return marker.isClosed || request.Operation == protocol.OperationGrant && slices.ContainsFunc(marker.closedScopes, func(scope protocol.GrantScope) bool {
		return mayGrantInScope(request, scope)
	})
}

// mayGrantInScope reports whether request can result in a grant within scope. That of a choice has only one of its pools.
func mayGrantInScope(request *protocol.Request, scope protocol.GrantScope) bool {
	if request.IsChoice() {
		return slices.ContainsFunc(request.Cart.Items, func(item protocol.Item) bool {
			return scope.HasGrant(&protocol.Grant{Pool: item.Pool, Channel: request.Channel})
		})
	}
	return scope.HasGrant(&protocol.Grant{Pool: request.Pool, Cart: request.Cart, Channel: request.Channel})
}

// ResolveScopedID returns the id under which request must run, or "" for request.ID, whose record is record. A write to an
// unused id saves the closure for request.Scope, after which the id stays unused for that scope even if record isOutOfScope.
// Unless hasSpace is set, it saves nothing, and the caller must refuse every write to an unused id.
func (ledger *Ledger) ResolveScopedID(request *protocol.Request, record *Record, isOutOfScope, hasSpace bool) (scopedID string, err error) {
	isUnused, isWrite := record.Outcome == 0, IsWriteToGrant(request)
	isNewAdjustment := isUnused && request.Operation == protocol.OperationAdjust // It conflicts with a cancel of its scope.
	if !isUnused && !isOutOfScope && record.Outcome != protocol.OutcomeCancelled && !record.IsAdjustment ||
		!isWrite && !isNewAdjustment && request.Operation != protocol.OperationGetGrant {
		return "", nil
	}
	marker, _, err := ledger.getRefusalMarker(request.ID)
	index := slices.Index(marker.closedScopes, *request.Scope)
	if err != nil || index < 0 && (!isUnused || !isWrite || marker.isClosed || !hasSpace) {
		return "", err
	}
	if index < 0 {
		index, marker.closedScopes = len(marker.closedScopes), append(marker.closedScopes, *request.Scope)
		ledger.putRefusalMarker(request.ID, marker)
	}
	scoped := *request
	if scoped.ID = GetRefusalMarkerKey(request.ID) + "\x00#" + strconv.Itoa(index); isUnused && !isNewAdjustment || isOutOfScope && !record.IsAdjustment {
		return scoped.ID, nil
	}
	// The id has since been cancelled for every scope, or is used by an adjustment. Only the results from before that are under the scoped id.
	_, hasResult, err := ledger.GetRecord(scoped.ID)
	if err == nil && !hasResult && !isNewAdjustment {
		var refusal Result
		refusal, _, err = ledger.GetRefusal(&scoped)
		hasResult = refusal.Code != 0
	}
	if !hasResult {
		return "", err
	}
	return scoped.ID, err
}

// MayHaveChannel reports whether a settlement of release 443e1dfa has imported record without a channel, although a token may have added channel.
func (ledger *Ledger) MayHaveChannel(id string, record *Record, channel string) (bool, error) {
	if channel == "" || record.Channel != "" || record.Outcome == 0 {
		return false, nil
	}
	body, found, err := ledger.getDependentRecord(channelRecordPrefix+id, record)
	return found && slices.Contains(strings.Split(string(body), "\x00"), channel), err
}
