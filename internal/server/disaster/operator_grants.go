package disaster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Assumed sales" in spec/settlement.md.

// matchOperatorLines keeps an import from withholding again the units of a lost grant of the operator that has its own line.
func (s *settlement) matchOperatorLines(imports []*plannedImport) error {
	listed := slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return !planned.isOperatorLine() })
	if err := s.tryImports(listed); err != nil || len(listed) == 0 {
		return err
	}
	byReference := map[string][]protocol.Item{}
	for _, planned := range listed {
		if request := &planned.Request; planned.result.IsCreated && request.Reference != "" {
			byReference[request.Reference] = append(byReference[request.Reference], request.ListItems()...)
		}
	}
	for _, planned := range imports {
		planned.ListedOperatorItems = byReference[planned.Request.ID]
	}
	return nil
}

func (planned *plannedImport) isOperatorLine() bool {
	return planned.lineNumber > 0 && planned.Request.Operation == protocol.OperationGrant && IsOperatorID(planned.Request.ID)
}

// planOperatorGrant returns the import that keeps a pool's surplus off sale.
func (s *settlement) planOperatorGrant(pool string, surplus int64) *plannedImport {
	homes, hash := s.unsealedShards, sha256.Sum256([]byte(pool))
	if len(homes) == 0 { // A sealed shard reports the conflict.
		homes = s.frozenShards
	}
	home := homes[int(hash[0])%len(homes)]
	id := fmt.Sprintf("@%s:%s%d-%x", s.Cluster.FormatShard(home), protocol.OperatorIDLabel, s.Cluster.CountRecoveries(), hash[:12])
	planned := s.newImport(home, &OrderLine{
		Request: protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: pool, Quantity: surplus},
		State:   protocol.OrderState{Outcome: protocol.OutcomeGranted, State: protocol.StateConfirmed, Items: []protocol.Item{{Pool: pool, Quantity: surplus, Remaining: surplus}}},
	})
	planned.isSurplus = true
	return planned
}

// describeWithheldUnits names the operator's grants that imports would create in pools with a deficit. No export shows them
// yet, and the lost commits may have sold their units.
func (s *settlement) describeWithheldUnits(imports []*plannedImport) error {
	var errs []error
	for _, planned := range imports {
		for _, grant := range planned.result.OperatorGrants {
			if s.getPool(grant.Pool).getSurplus() < 0 && len(errs) < maxListedErrors {
				errs = append(errs, fmt.Errorf("pool=%q keeps grant_id=%q quantity=%d reference=%q off sale after an assumed sale; if those units were sold, "+
					"add a line with these values and state=released", grant.Pool, grant.ID, grant.Quantity, planned.Request.ID))
			}
		}
	}
	return errors.Join(errs...)
}
