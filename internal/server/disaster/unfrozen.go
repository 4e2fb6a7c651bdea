package disaster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// checkUnfrozenIDs fails if a shard lacks an acknowledged grant or decrease that no import can add. A restore with an older
// configuration can give an earlier shard's name or incarnation number to one that has never seen its orders.
func (s *settlement) checkUnfrozenIDs() error {
	var checks []*plannedImport
	isErased := func(call *protocol.ImportedCall) bool { return !s.hasLivePool(s.listDecidedPools(call)) }
	for _, call := range s.options.Calls {
		request := &call.Request
		takesUnits := call.IsSuccess() && (request.Operation == protocol.OperationGrant || request.Operation == protocol.OperationAdjust && request.Quantity < 0)
		if home, err := s.Cluster.GetHomeShard(request.ID); err == nil && takesUnits && !isErased(&call.ImportedCall) {
			if _, isFrozen := s.findFrozenHome(request.ID); !isFrozen {
				checks = append(checks, newImport(home, call))
				checks[len(checks)-1].HoldAction = protocol.HoldRestartTTL // It returns no units.
			}
		}
	}
	err := s.exchangeImports(checks, true)
	if checks = slices.DeleteFunc(checks, func(check *plannedImport) bool { return check.result.AddedCount == 0 && check.result.Conflict == "" }); err != nil || len(checks) == 0 {
		return err
	}
	errs := []error{s.pollShards()} // A pool may have been deleted meanwhile.
	for _, check := range checks {
		if errs[0] == nil && !isErased(&check.Calls[0]) && len(errs) <= maxListedErrors && s.lacksDecision(check) {
			errs = append(errs, fmt.Errorf("line=%d id=%q: shard=%s has not decided it in this way, and accepts no import for it. If that shard has lost writes, or the "+
				"configuration lacked it or a recovery, run `escrowd cluster recover --site %s --force` first",
				check.lineNumbers[0], check.ID, s.Cluster.FormatShard(check.shard), s.Cluster.Sites[check.shard.GetSiteIndex()].Name))
		}
	}
	return errors.Join(errs...)
}

// lacksDecision ignores the conflict that a leader of an earlier release reports for a line without its token's channel.
func (s *settlement) lacksDecision(check *plannedImport) bool {
	return check.result.AddedCount > 0 || !slices.ContainsFunc(s.listRespondingNodes(), s.hasOtherImportVersion)
}
