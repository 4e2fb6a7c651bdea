package ledger

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// The imports that keep an id from being used, and move no units.

// importClosure leaves a decided id alone: an earlier release saved no refusal, and an earlier settlement may have lacked it.
func (current *importer) importClosure(call *protocol.ImportedCall) (isAdded bool, err error) {
	switch {
	case current.found && current.record.Outcome != protocol.OutcomeCancelled:
		return false, nil
	case call.Response.Code == protocol.CodeGrantNotFound:
		return current.importRefusal(&call.Request, protocol.CodeGrantNotFound)
	case current.found:
		return false, nil
	default:
		current.record.Outcome, current.found = protocol.OutcomeCancelled, true
		current.PutRecord(current.id, &current.record)
		return true, nil
	}
}

// importBareMint restores the claim of a raise whose parameters are unknown. A repeat of the raise then finds the mint, and
// neither a cancel nor a grant can take the id.
func (current *importer) importBareMint(mint *protocol.Request) (isAdded bool, err error) {
	if err = current.importClaimNumber(getImportedClaim(mint)); err != nil || current.found {
		return false, err
	}
	for _, ifHeld := range []bool{false, true} {
		cancel := protocol.Request{Operation: protocol.OperationCancel, ID: current.id, IfHeld: ifHeld}
		if isAdded, err = current.importRefusal(&cancel, protocol.CodeIDConflict); err != nil {
			break
		}
	}
	return isAdded, err
}

func (current *importer) importRefusal(request *protocol.Request, code protocol.Code) (isAdded bool, err error) {
	saved, _, err := current.GetRefusal(request)
	current.SaveRefusal(request, Result{Code: code})
	return saved.Code == 0, err
}
