package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxRequestBytes is below the limit of an HTTP body, and keeps a shard's event loop responsive.
	maxRequestBytes = 256 << 10
	// maxListedErrors keeps an error readable.
	maxListedErrors = 20
)

// RecordedCall is a write from the shop's records.
type RecordedCall struct {
	protocol.ImportedCall
	LineNumber int
}

// plannedImport is a protocol.Import at its shard.
type plannedImport struct {
	protocol.Import
	shard topology.ShardID
	// lineNumbers has one element for each call. It is 0 for a call that no line asks for.
	lineNumbers []int
	result      protocol.ImportResult
	// claim is the home's part of a raise, beside the origin's.
	claim *plannedImport
}

func newImport(shard topology.ShardID, calls ...RecordedCall) *plannedImport {
	planned := &plannedImport{Import: protocol.Import{ID: calls[0].Request.ID}, shard: shard}
	for _, call := range calls {
		planned.Calls, planned.lineNumbers = append(planned.Calls, call.ImportedCall), append(planned.lineNumbers, call.LineNumber)
	}
	return planned
}

// rankCall orders the writes on an id so that each can succeed, whatever the order of the file.
func rankCall(call RecordedCall) int {
	switch request := &call.Request; {
	case request.Operation == protocol.OperationAdjust && request.Query != nil: // The origin has reported its claim number.
		return -1
	case isDecision(request):
		return 0
	case call.IsUncertain():
		return 5
	case call.IsClosure() || request.Operation == protocol.OperationExtend:
		return 1
	case request.Operation == protocol.OperationConfirm || request.Operation == protocol.OperationAmend || request.Quantity != 0:
		return 2
	case call.Response != nil && call.Response.Released == 0: // It may have followed a release of all units.
		return 4
	default:
		return 3
	}
}

func isDecision(request *protocol.Request) bool {
	return request.Operation == protocol.OperationGrant || request.Operation == protocol.OperationAdjust
}

func isUncertainRaise(call *protocol.ImportedCall) bool {
	return call.IsUncertain() && (call.Request.Operation == protocol.OperationAdjust || call.Request.Operation == protocol.OperationIncreaseLimit)
}

func (planned *plannedImport) isOptional() bool {
	return len(planned.Calls) > 0 && isUncertainRaise(&planned.Calls[0])
}

// omitUncertainCalls keeps the writes without a response that may have freed or added units, and a grant that a later write proves.
func omitUncertainCalls(group []RecordedCall) []RecordedCall {
	hasOutcome := slices.ContainsFunc(group, func(call RecordedCall) bool { return isDecision(&call.Request) && !call.IsUncertain() })
	isGranted := slices.ContainsFunc(group, func(call RecordedCall) bool {
		return !call.IsUncertain() && !call.IsClosure() && !call.IsSoldOut() && call.Request.Operation != protocol.OperationCancel && rankCall(call) < 4
	})
	return slices.DeleteFunc(group, func(call RecordedCall) bool {
		switch request := &call.Request; {
		case !call.IsUncertain() || request.Operation == protocol.OperationRelease || request.Operation == protocol.OperationCancel || request.Operation == protocol.OperationAmend:
			return false
		case request.Operation == protocol.OperationAdjust:
			return hasOutcome || request.Quantity < 0
		default:
			return hasOutcome || !isGranted || request.Operation != protocol.OperationGrant
		}
	})
}

// groupCalls returns the writes on each id. It omits those that the deletion of their pools has erased, whose ids may have been used again.
func groupCalls(calls []RecordedCall, isDeleted func(call *RecordedCall, pool string) bool) (groups [][]RecordedCall) {
	indexes, isErased := map[string]int{}, map[string]bool{}
	hasLivePool := func(call *RecordedCall) bool {
		return slices.ContainsFunc(call.Request.ListItems(), func(item protocol.Item) bool { return !isDeleted(call, item.Pool) })
	}
	hasLiveAmendment := map[string]bool{}
	for _, call := range calls {
		if call.Request.Operation == protocol.OperationAmend && call.IsSuccess() && hasLivePool(&call) {
			hasLiveAmendment[call.Request.ID] = true
		}
	}
	for _, call := range calls {
		request := &call.Request
		if isDecision(request) {
			isErased[request.ID] = !hasLivePool(&call) && !hasLiveAmendment[request.ID]
		}
		index, found := indexes[request.ID]
		switch {
		case request.ID == "":
		case isErased[request.ID] && found:
			groups[index] = nil
		case isErased[request.ID]:
		case found:
			groups[index] = append(groups[index], call)
		default:
			indexes[request.ID], groups = len(groups), append(groups, []RecordedCall{call})
		}
	}
	for index, group := range groups {
		slices.SortStableFunc(group, func(left, right RecordedCall) int { return cmp.Compare(rankCall(left), rankCall(right)) })
		groups[index] = omitUncertainCalls(group)
	}
	return slices.DeleteFunc(groups, func(group []RecordedCall) bool { return len(group) == 0 })
}

// isDeletedFor reports whether pool is deleted, and also its ancestors if call may have taken their units.
func (s *settlement) isDeletedFor(call *RecordedCall, pool string) bool {
	pools := []string{pool}
	if call.Request.Operation.IsSale() && !call.IsSoldOut() {
		pools = s.listLineage(pool)
	}
	return !slices.ContainsFunc(pools, func(name string) bool { return !s.getPool(name).IsDeleted })
}

// checkPoolsKnown fails if a write has taken units of a pool that nothing has created.
func (s *settlement) checkPoolsKnown(group []RecordedCall) error {
	for _, call := range group {
		items := call.Request.ListItems()
		switch {
		case call.IsSoldOut() || !isDecision(&call.Request) && (call.Request.Operation != protocol.OperationAmend || !call.IsSuccess()):
			continue
		case call.Request.IsChoice():
			items = []protocol.Item{{Pool: cmp.Or(call.Response, &protocol.Response{}).Grant.Pool}}
		}
		for _, item := range items {
			for _, pool := range s.listLineage(item.Pool) {
				if !s.isPoolKnown(pool) {
					return fmt.Errorf("line=%d: no shard knows pool=%q; add its creation to the file", call.LineNumber, pool)
				}
			}
		}
	}
	return nil
}

// addLineages tells the shard the ancestors of each pool that the calls name.
func (s *settlement) addLineages(planned *plannedImport) {
	planned.Lineages = nil
	for _, call := range planned.Calls {
		for _, item := range call.Request.ListItems() {
			if lineage := s.listLineage(item.Pool); len(lineage) > 1 && !slices.ContainsFunc(planned.Lineages, func(known []string) bool { return known[0] == item.Pool }) {
				planned.Lineages = append(planned.Lineages, lineage)
			}
		}
	}
}

// planCalls returns the imports that the frozen shards need for calls. Every other shard has all that it has acknowledged.
func (s *settlement) planCalls(calls []RecordedCall) (imports []*plannedImport, err error) {
	for _, group := range groupCalls(calls, s.isDeletedFor) {
		if isUncertainRaise(&group[0].ImportedCall) && (!s.isFrozen(s.Cluster.GetOrigin(group[0].Request.Pool)) || !s.isPoolKnown(group[0].Request.Pool) ||
			slices.ContainsFunc(group, func(call RecordedCall) bool { return !call.IsUncertain() })) {
			if group = group[1:]; len(group) == 0 {
				continue
			}
		}
		first := group[0]
		home, err := s.Cluster.GetHomeShard(first.Request.ID)
		if err != nil {
			return nil, fmt.Errorf("line=%d: %w", first.LineNumber, err)
		}
		atHome, origin := newImport(home, group...), s.Cluster.GetOrigin(first.Request.Pool)
		needsMint := first.Request.Operation == protocol.OperationAdjust && first.Request.Quantity > 0 && s.isFrozen(origin)
		if !needsMint && (!s.isFrozen(home) || strings.HasPrefix(first.Request.ID, s.Cluster.FormatIDPrefix(home))) {
			continue
		}
		if err := s.checkPoolsKnown(group); err != nil {
			return nil, err
		}
		if imports = append(imports, atHome); needsMint {
			first.Request.Operation = protocol.OperationIncreaseLimit
			imports = append(imports, newImport(origin, first))
			imports[len(imports)-1].claim = atHome
		}
	}
	return imports, nil
}

// checkOwnGrants fails if a new incarnation lacks an acknowledged grant whose id names it, which no import can add.
func (s *settlement) checkOwnGrants() error {
	var checks []*plannedImport
	for _, call := range s.options.Calls {
		request := &call.Request
		home, err := s.Cluster.GetHomeShard(request.ID)
		if err == nil && s.isFrozen(home) && request.Operation == protocol.OperationGrant && !call.IsUncertain() &&
			strings.HasPrefix(request.ID, s.Cluster.FormatIDPrefix(home)) && !s.getPool(request.ListItems()[0].Pool).IsDeleted {
			checks = append(checks, newImport(home, call))
		}
	}
	err := s.sendImports(checks, true)
	for _, check := range checks {
		if check.result.AddedCount > 0 {
			return fmt.Errorf("line=%d: id=%q names the new incarnation, which has not decided it, so the configuration lacked an earlier recovery; run `escrowd cluster recover --site %s --force` first",
				check.lineNumbers[0], check.ID, s.Cluster.Sites[check.shard.GetSiteIndex()].Name)
		}
	}
	return err
}

func (current *task) requestNextPage(step protocol.RecoveryStep, report *protocol.RecoveryReport) {
	if report.NextCursor != "" {
		current.request = protocol.RecoveryRequest{Step: step, Cursor: report.NextCursor}
	}
}

// sendImports sets the results. It fails if any has a conflict.
func (s *settlement) sendImports(imports []*plannedImport, isDryRun bool) error {
	byShard := map[topology.ShardID][]*plannedImport{}
	for _, planned := range imports {
		s.addLineages(planned)
		byShard[planned.shard] = append(byShard[planned.shard], planned)
	}
	err := sendInPages(s.Coordinator, byShard, func(request *protocol.RecoveryRequest, planned *plannedImport) {
		request.Step, request.IsDryRun, request.Imports = protocol.RecoveryStepImport, isDryRun, append(request.Imports, planned.Import)
	}, func(page []*plannedImport, report *protocol.RecoveryReport) {
		for index, result := range report.Results {
			page[index].result = result
		}
	})
	errs := []error{err}
	for _, planned := range imports {
		if result := &planned.result; result.Conflict != "" && !planned.isOptional() && len(errs) <= maxListedErrors {
			errs = append(errs, fmt.Errorf("line=%d id=%q: %s", planned.lineNumbers[result.CallIndex], planned.ID, result.Conflict))
		}
	}
	return errors.Join(errs...)
}

// sendInPages sends each shard its items in order, in requests of about maxRequestBytes.
func sendInPages[Item msgp.Sizer](c *Coordinator, itemsByShard map[topology.ShardID][]Item, addItem func(*protocol.RecoveryRequest, Item),
	handlePage func([]Item, *protocol.RecoveryReport),
) error {
	tasks := makeTasks(slices.Sorted(maps.Keys(itemsByShard)), 0, nil)
	for _, current := range tasks {
		items, count := itemsByShard[current.shard], 0
		fillRequest := func() {
			items, count = items[count:], 0
			for size := 0; count < len(items) && size < maxRequestBytes; count++ {
				addItem(&current.request, items[count])
				size += items[count].Msgsize()
			}
		}
		current.handleReport = func(_ *task, report *protocol.RecoveryReport) error {
			handlePage(items[:count], report)
			fillRequest()
			return nil
		}
		fillRequest()
	}
	return c.runTasks(tasks)
}
