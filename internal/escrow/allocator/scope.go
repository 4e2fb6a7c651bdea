package allocator

import (
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// admitScope reports whether the id of a call is unused, or has a grant within the call's scope, or was closed for that
// scope. If not, it refuses the call.
func (calls *callTable) admitScope(current *call) bool {
	request := &current.request
	record, _, err := calls.ledger.GetRecord(request.ID)
	if calls.recordError(err) {
		return false
	}
	grant := record.Describe(request.ID)
	if mayHaveChannel, err := calls.ledger.MayHaveChannel(request.ID, &record, request.Scope.Channel); calls.recordError(err) {
		return false
	} else if mayHaveChannel { // A repeat of the grant request then matches the record.
		grant.Channel, request.Channel = request.Scope.Channel, ""
	} else if record.IsAdjustment { // It has no channel.
		grant.Channel = request.Scope.Channel
	}
	isOutOfScope := !request.Scope.HasGrant(&grant)
	if calls.recordError(calls.applyScopedID(current, &record, isOutOfScope)) {
		return false
	}
	if isOutOfScope && current.clientID == "" {
		calls.completeWithCode(current, protocol.CodeOutOfScope)
		return false
	}
	return true
}

// applyScopedID redirects a call that would close an id for other scopes: see ledger.ResolveScopedID.
func (calls *callTable) applyScopedID(current *call, record *ledger.Record, isOutOfScope bool) error {
	request := &current.request
	if !request.Scope.SharesIDs || !pathname.IsSafe(request.ID) { // No leader grants an unsafe id.
		return nil
	}
	scopedID, err := calls.ledger.ResolveScopedID(request, record, isOutOfScope, !calls.isSpaceLow(protocol.SpaceRefusesIDs))
	if scopedID != "" {
		current.clientID, request.ID = request.ID, scopedID
	}
	return err
}
