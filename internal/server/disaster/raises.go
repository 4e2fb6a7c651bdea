package disaster

import (
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// "Raises" in spec/settlement.md.

// addMintedRaises asks the origins for the raises whose claims a frozen home may have lost. The file need not have them.
func (s *settlement) addMintedRaises(lines []*OrderLine) ([]*OrderLine, error) {
	origins, byID := map[topology.ShardID]bool{}, map[string]*OrderLine{}
	for name, pool := range s.pools {
		if origin := s.Cluster.GetOrigin(name); pool.LimitVersion > 0 || pool.IsDeleted || s.isFrozen(origin) {
			origins[origin] = true
		}
	}
	for _, line := range lines {
		byID[line.Request.ID] = line
	}
	err := s.runTasks(makeTasks(slices.Sorted(maps.Keys(origins)), protocol.RecoveryStepListRaises, func(current *task, report *protocol.RecoveryReport) error {
		for _, raise := range report.Raises {
			minted := &OrderLine{Request: raise, State: protocol.OrderState{Outcome: protocol.OutcomeGranted}}
			_, isFrozen := s.findFrozenHome(raise.ID)
			switch line := byID[raise.ID]; {
			case !isFrozen:
			case line == nil:
				lines = append(lines, minted)
			case line.State.Outcome == protocol.OutcomeCancelled || s.isErased(line):
				*line = *minted
			case line.Request.Operation == protocol.OperationAdjust && (raise.Pool == "" || isSameRequest(&line.Request, &raise)):
				line.Request.Query = raise.Query
			default:
				return fmt.Errorf("line=%d id=%q: the id has raised pool=%q by delta=%d", line.LineNumber, raise.ID, raise.Pool, raise.Quantity)
			}
		}
		current.requestNextPage(protocol.RecoveryStepListRaises, report)
		return nil
	}))
	return lines, err
}

// needsMint reports whether the origin may have lost its part of a listed raise.
func (s *settlement) needsMint(line *OrderLine) bool {
	request := &line.Request
	return request.Operation == protocol.OperationAdjust && request.Quantity > 0 && line.LineNumber > 0 && s.isFrozen(s.Cluster.GetOrigin(request.Pool))
}

func (s *settlement) newMint(claim *plannedImport) *plannedImport {
	mint := &plannedImport{Import: protocol.Import{Request: claim.Request}, shard: s.Cluster.GetOrigin(claim.Request.Pool), lineNumber: claim.lineNumber, claim: claim}
	mint.Request.Operation = protocol.OperationIncreaseLimit
	return mint
}

// matchClaims gives both parts of each raise the claim number under which a repeat of the call finds the mint.
func (s *settlement) matchClaims(imports []*plannedImport) error {
	var mints, claims []*plannedImport
	for _, planned := range imports {
		if planned.claim != nil {
			mints, claims = append(mints, planned), append(claims, planned.claim)
		}
	}
	for _, parts := range [][2][]*plannedImport{{claims, mints}, {mints, claims}} {
		if err := s.tryImports(parts[0]); err != nil {
			return err
		}
		for index, source := range parts[0] {
			parts[1][index].Request.Query = &protocol.Query{Claim: source.result.Claim, ClaimedAfterRecovery: source.result.ClaimedAfterRecovery}
		}
	}
	for _, mint := range mints {
		// A lost pool is younger than any inherited assumed sale. A dry run shows that only to the request that creates it.
		if request := &mint.Request; !s.getPool(request.Pool).hasCreation {
			request.Query.ClaimedAfterRecovery = max(request.Query.ClaimedAfterRecovery, s.Cluster.GetRecoveryNumber(mint.shard)-1)
		}
	}
	return nil
}
