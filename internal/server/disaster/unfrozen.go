package disaster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// checkFinishedSettlement keeps a repeat from succeeding with an order that the finished settlement's file lacked.
func (s *settlement) checkFinishedSettlement() error {
	if len(s.options.Lines.Orders) == 0 {
		return nil
	}
	if err := s.pollShards(); err != nil {
		return err
	}
	lines, err := s.mergeOrderLines()
	if err != nil {
		return err
	}
	return s.checkUnfrozenIDs(lines)
}

// checkUnfrozenIDs fails if a shard lacks an acknowledged grant or decrease that no import can add. A restore with an older
// configuration can give an earlier shard's name or incarnation number to one that has never seen its orders.
func (s *settlement) checkUnfrozenIDs(lines []*OrderLine) error {
	var checks []*plannedImport
	for _, line := range lines {
		takesUnits := line.State.Outcome == protocol.OutcomeGranted && (line.Request.Operation == protocol.OperationGrant || line.Request.Quantity < 0)
		if home, isFrozen := s.findFrozenHome(line.Request.ID); takesUnits && !isFrozen && !s.isErased(line) {
			checks = append(checks, &plannedImport{Import: protocol.Import{Request: line.Request, State: &line.State, IsCheck: true}, shard: home, lineNumber: line.LineNumber})
		}
	}
	err := s.exchangeImports(checks, true)
	if checks = slices.DeleteFunc(checks, func(check *plannedImport) bool { return !check.result.IsCreated && check.result.Conflict == "" }); err != nil || len(checks) == 0 {
		return err
	}
	if err = s.pollShards(); err != nil { // A pool may have been deleted meanwhile.
		return err
	}
	var errs []error
	for _, check := range checks {
		if !s.isErased(&OrderLine{Request: check.Request, State: *check.State}) && len(errs) < maxListedErrors {
			errs = append(errs, fmt.Errorf("line=%d id=%q: shard=%s has not decided it in this way, and accepts no import for it. If that shard has lost writes, an earlier "+
				"settlement omitted the line, or the configuration lacked the shard or a recovery, run `escrowd cluster recover --site %s --force` first",
				check.lineNumber, check.Request.ID, s.Cluster.FormatShard(check.shard), s.Cluster.Sites[check.shard.GetSiteIndex()].Name))
		}
	}
	return errors.Join(errs...)
}
