package disaster

import (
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
		for _, id := range planned.result.OperatorGrantIDs {
			if successor := byID[id]; successor != nil && !successor.needsPredecessor {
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
