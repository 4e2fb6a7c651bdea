package ledger

import (
	"cmp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// An import needs no free units, and its calls are in no known order. All additions therefore precede all removals, each of
// which then finds its units.

// importAdditions runs once, as soon as the id has a record. With an error it returns the index of the call.
func (current *importer) importAdditions() (callIndex int, err error) {
	if !current.found || current.pendingRemovals != nil {
		return 0, nil
	}
	current.pendingRemovals = map[string][]int64{}
	for index := range current.imported.Calls {
		if call := &current.imported.Calls[index]; call.Request.Operation == protocol.OperationAmend && !call.IsUncertain() && !call.IsSoldOut() {
			if err := current.importAdditionsOf(&call.Request); err != nil {
				return index, err
			}
		}
	}
	return 0, nil
}

func (current *importer) importAdditionsOf(request *protocol.Request) error {
	if _, found, err := current.GetAmendment(request, &current.record); found || err != nil || current.pendingRemovals[request.ReleaseID] != nil {
		return err
	}
	if current.record.Remaining == 0 {
		return conflictError("the id was refused, or has no units left to amend")
	}
	plan, code := PlanAmendment(request, &current.record, current.getAncestors)
	if code != protocol.CodeOK {
		return conflictError("the amendment exceeds the limits of a grant")
	}
	current.changePools(plan.Record.Items, func() {
		current.allocateAdditions(request, plan)
		current.record = plan.Record
	})
	current.pendingRemovals[request.ReleaseID] = plan.selectUnits(-1)
	return nil
}

// importAmendment applies the removals. A call without a response has no additions.
func (current *importer) importAmendment(call *protocol.ImportedCall) (isAdded bool, err error) {
	request, record, code := &call.Request, &current.record, protocol.CodeOK
	if call.IsSoldOut() {
		code = protocol.CodeSoldOut
	}
	switch saved, found, err := current.GetAmendment(request, record); {
	case found && (!saved.MatchesRequest(request) || saved.Code != code):
		return false, conflictError("the amendment id was used with other parameters or another result")
	case found || err != nil:
		return false, err
	case call.IsSoldOut():
		current.PutAmendment(request, record, code, protocol.Grant{Pool: call.Response.Grant.Pool})
		return true, nil
	case call.IsUncertain() && (record.FindExcessRemoval(request) != "" || cmp.Or(request.Cart.RequiredState, record.State) != record.State):
		return false, nil
	case call.IsUncertain():
		if err := current.importAdditionsOf(request); err != nil {
			return false, err
		}
	}
	removals := current.pendingRemovals[request.ReleaseID]
	for index, units := range removals {
		if units > record.Items[index].Remaining {
			return false, conflictError("the amendment removes more units than remain; add the line of each amendment that succeeded")
		}
	}
	record.editOrder().Return = &PartialReturn{ItemUnits: removals}
	current.returnItems(request)
	record.Order.Return = nil
	result := record.Describe(current.id)
	if reported := cmp.Or(call.Response, &protocol.Response{}).Grant; reported.Cart != nil {
		remaining, addedUnits := listReportedUnits(call, record)
		result = record.describeUnits(current.id, remaining, addedUnits)
		result.State, result.ExpiresAtMillis = reported.State, cmp.Or(reported.ExpiresAtMillis, result.ExpiresAtMillis)
	}
	current.PutAmendment(request, record, code, result)
	return true, nil
}
