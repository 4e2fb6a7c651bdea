package disaster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// orderOperatorGrants moves the calls on each lost grant of the operator behind the import that creates that grant. No line has
// it, and a dry run shows it only to the imports of the same request.
func (s *settlement) orderOperatorGrants(imports []*plannedImport) (ordered []*plannedImport, err error) {
	byID := map[string]*plannedImport{}
	for _, planned := range imports {
		if len(planned.Calls) > 0 && strings.Contains(planned.ID, ":"+protocol.OperatorIDLabel) {
			byID[planned.ID] = planned
		}
	}
	if len(byID) == 0 {
		return imports, nil
	}
	err = s.exchangeImports(imports, true)
	successors := map[*plannedImport][]*plannedImport{}
	for _, planned := range imports {
		for _, grant := range planned.result.OperatorGrants {
			if successor := byID[grant.ID]; successor != nil && !successor.needsPredecessor {
				successor.needsPredecessor, successors[planned] = true, append(successors[planned], successor)
			}
		}
	}
	for _, planned := range imports {
		if !planned.needsPredecessor {
			ordered = append(append(ordered, planned), successors[planned]...)
		}
	}
	return ordered, err
}

// describeWithheldUnits names the operator's grants that imports would create in pools with a deficit. No export shows them
// yet, and the lost commits may have sold their units.
func (s *settlement) describeWithheldUnits(imports []*plannedImport) error {
	var errs []error
	for _, planned := range imports {
		for _, grant := range planned.result.OperatorGrants {
			if s.getPool(grant.Pool).getSurplus() < 0 && len(errs) < maxListedErrors && !s.hasRelease(grant.ID) {
				errs = append(errs, fmt.Errorf("pool=%q keeps grant_id=%q quantity=%d off sale after an assumed sale; if those units were sold, list their release",
					grant.Pool, grant.ID, grant.Quantity))
			}
		}
	}
	return errors.Join(errs...)
}

func (s *settlement) hasRelease(id string) bool {
	return slices.ContainsFunc(s.options.Calls, func(call RecordedCall) bool {
		return call.Request.ID == id && call.Request.Operation == protocol.OperationRelease
	})
}
