package disaster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxOperationIDsPerImport keeps one order from making a request above maxRequestBytes, or a batch that outlasts its leader.
const maxOperationIDsPerImport = 500

// plannedImport is a protocol.Import at its shard.
type plannedImport struct {
	protocol.Import
	shard topology.ShardID
	// lineNumber is 0 for an import that no line asks for.
	lineNumber int
	result     protocol.ImportResult
	// furtherOperationIDs follow in imports of their own.
	furtherOperationIDs []protocol.OperationID
	// claim is the home's part of a raise, beside the origin's.
	claim *plannedImport
	// isSurplus is set for a grant to the operator, and for the AssumesSold that precedes those.
	isSurplus bool
}

func (s *settlement) newImport(shard topology.ShardID, line *OrderLine) *plannedImport {
	count := min(len(line.OperationIDs), maxOperationIDsPerImport)
	planned := &plannedImport{
		Import: protocol.Import{Request: line.Request, State: &line.State, OperationIDs: line.OperationIDs[:count], IsForced: line.IsForced},
		shard:  shard, lineNumber: line.LineNumber, furtherOperationIDs: line.OperationIDs[count:],
	}
	for _, name := range listNamedPools(&line.Request, &line.State) {
		lineage := s.listLineage(name)
		if len(lineage) > 1 {
			planned.Lineages, planned.OmitsParents = append(planned.Lineages, lineage), IsOperatorID(line.Request.ID)
		}
		for _, pool := range lineage {
			if s.getPool(pool).IsDeleted {
				planned.DeletedPools = append(planned.DeletedPools, pool)
			}
		}
	}
	return planned
}

// planLines returns the imports that the frozen shards need for lines.
func (s *settlement) planLines(lines []*OrderLine) (imports []*plannedImport, err error) {
	var errs []error
	for _, line := range lines {
		home, isFrozen := s.findFrozenHome(line.Request.ID)
		if !isFrozen && !s.needsMint(line) {
			continue
		}
		if err := s.checkPoolsKnown(line); err != nil && len(errs) < maxListedErrors {
			errs = append(errs, err)
		}
		atHome := s.newImport(home, line)
		if imports = append(imports, atHome); s.needsMint(line) {
			imports = append(imports, s.newMint(atHome))
		}
	}
	return imports, errors.Join(errs...)
}

// checkPoolsKnown fails if a line has units of a pool that nothing has created.
func (s *settlement) checkPoolsKnown(line *OrderLine) error {
	items := line.State.Items
	if line.Request.Operation == protocol.OperationAdjust && line.State.Outcome == protocol.OutcomeGranted && line.LineNumber > 0 {
		items = line.Request.ListItems()
	}
	for _, item := range items {
		if err := s.checkLineageKnown(line.LineNumber, item.Pool); err != nil {
			return err
		}
	}
	return nil
}

// listOperationImports returns the imports of the ids that did not fit into those of their orders.
func listOperationImports(imports []*plannedImport) (further []*plannedImport) {
	for _, planned := range imports {
		for ids := range slices.Chunk(planned.furtherOperationIDs, maxOperationIDsPerImport) {
			further = append(further, &plannedImport{
				Import: protocol.Import{Request: protocol.Request{ID: planned.Request.ID}, OperationIDs: ids}, shard: planned.shard, lineNumber: planned.lineNumber,
			})
		}
	}
	return further
}

// tryImports sets the results of a dry run. It fails if any has a conflict.
func (s *settlement) tryImports(imports []*plannedImport) error {
	if err := s.exchangeImports(imports, true); err != nil {
		return err
	}
	// A lost deletion has ended the inherited order, whose id was used again after its reservation.
	var repeats []*plannedImport
	for _, planned := range imports {
		if pools := planned.result.RecordPools; len(pools) > 0 && s.areAllDeleted(pools) {
			planned.DeletedPools, repeats = append(planned.DeletedPools, pools...), append(repeats, planned)
		}
	}
	return errors.Join(s.exchangeImports(repeats, true), listConflicts(imports))
}

func (s *settlement) saveImports(imports []*plannedImport) error {
	if err := s.exchangeImports(imports, false); err != nil {
		return err
	}
	return listConflicts(imports)
}

func listConflicts(imports []*plannedImport) error {
	var errs []error
	for _, planned := range imports {
		if conflict := planned.result.Conflict; conflict != "" && len(errs) < maxListedErrors {
			errs = append(errs, fmt.Errorf("line=%d id=%q: %s", planned.lineNumber, planned.Request.ID, conflict))
		}
	}
	return errors.Join(errs...)
}
