package disaster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// The unanswered lines that are known to have had no effect. See "Writes without a response" in spec/settlement.md.

// attemptKey is equal for the attempts of one write.
type attemptKey struct {
	refusalKey, parent, saleCallID string
	opensAtMillis                  int64
}

func makeAttemptKey(request *protocol.Request) attemptKey {
	key := attemptKey{refusalKey: ledger.GetRefusalKey(request)}
	if request.Query != nil {
		key.parent, key.opensAtMillis = protocol.GetParent(request.Query.Ancestors), request.Query.OpensAtMillis
		key.saleCallID = request.Query.SaleCallID
	}
	return key
}

// omitRefusedAttempts ignores the order of the lines, because a refusal holds for the earlier attempts and the later ones.
// It removes only the calls that satisfy isSelected.
func (s *settlement) omitRefusedAttempts(calls []RecordedCall, isSelected func(*RecordedCall) bool) []RecordedCall {
	isRefused := map[attemptKey]bool{}
	for index := range s.options.RefusedRequests {
		isRefused[makeAttemptKey(&s.options.RefusedRequests[index])] = true
	}
	return slices.DeleteFunc(slices.Clone(calls), func(call RecordedCall) bool {
		return call.IsUncertain() && isRefused[makeAttemptKey(&call.Request)] && isSelected(&call)
	})
}

// omitReplayedNotFound removes each pool_not_found that can be the replay of one from before the pool's creation, so it proves no deletion.
func omitReplayedNotFound(calls []RecordedCall) []RecordedCall {
	attemptLines, isRefused, creationLines := map[attemptKey]int{}, map[attemptKey]bool{}, map[string]int{}
	selected := make([]RecordedCall, 0, len(calls))
	for _, call := range calls {
		switch request := &call.Request; {
		case request.Operation == protocol.OperationCreatePool && call.IsSuccess():
			creationLines[request.Pool] = cmp.Or(creationLines[request.Pool], call.LineNumber)
		case call.IsUncertain():
			key := makeAttemptKey(request)
			attemptLines[key] = cmp.Or(attemptLines[key], call.LineNumber)
		case request.Operation == protocol.OperationDeletePool && call.RefusedRequest != nil:
			key := makeAttemptKey(call.RefusedRequest)
			mayBeReplay := isRefused[key] || cmp.Or(attemptLines[key], call.LineNumber) < creationLines[request.Pool]
			if isRefused[key] = true; mayBeReplay {
				continue
			}
		}
		selected = append(selected, call)
	}
	return selected
}

// omitSavedNotFound is omitReplayedNotFound for a first refusal that precedes the file. Only the shard that has saved it can tell.
func (s *settlement) omitSavedNotFound() error {
	var probes []*plannedImport
	isAttempted := map[string]bool{}
	for _, call := range s.options.Calls {
		switch pool, refused := call.Request.Pool, call.RefusedRequest; {
		case call.Request.Operation != protocol.OperationDeletePool:
		case call.IsUncertain():
			isAttempted[pool] = true
		case isAttempted[pool] && refused != nil:
			shard, err := s.Cluster.GetHomeShard(refused.ID)
			if refused.Operation.IsSaleCall() {
				shard = s.Cluster.GetOrigin(pool)
			} else if err != nil {
				return fmt.Errorf("line=%d: %w", call.LineNumber, err)
			}
			probe := &plannedImport{Import: protocol.Import{ID: refused.ID, IsProbe: true}, shard: shard, lineNumbers: []int{call.LineNumber}}
			for _, channel := range append([]string{refused.Channel}, call.PossibleChannels...) {
				probe.Calls = append(probe.Calls, protocol.ImportedCall{Request: *refused})
				probe.Calls[len(probe.Calls)-1].Request.Channel = channel
			}
			probes = append(probes, probe)
		}
	}
	if err := s.exchangeImports(probes, true); err != nil {
		return err
	}
	mayBeReplay := map[int]bool{}
	for _, probe := range probes { // A survivor of an earlier release returns no Probe.
		mayBeReplay[probe.lineNumbers[0]] = probe.result.Probe == nil || probe.result.Probe.HasEarlyRefusal
	}
	s.options.Calls = slices.DeleteFunc(s.options.Calls, func(call RecordedCall) bool { return mayBeReplay[call.LineNumber] })
	return nil
}

// isNotFoundDeletion reports whether pool_not_found is the response to a deletion itself.
func isNotFoundDeletion(call *RecordedCall) bool {
	return call.Request.Operation == protocol.OperationDeletePool && call.RefusedRequest == nil && call.Response != nil && call.Response.Code == protocol.CodePoolNotFound
}

// omitReplayedDeletions is omitSavedNotFound for deletions. A line has no Idempotency-Key, so each pool_not_found can be a replay
// once any deletion has preceded the pool's creation, in the file or in the records of its frozen origin.
func (s *settlement) omitReplayedDeletions() error {
	isAttempted, isCreated, hasEarlyDeletion, origins := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[topology.ShardID]bool{}
	for _, call := range s.options.Calls {
		switch operation, pool := call.Request.Operation, call.Request.Pool; {
		case operation == protocol.OperationCreatePool && !isCreated[pool]:
			isCreated[pool], hasEarlyDeletion[pool] = call.IsSuccess(), isAttempted[pool]
		case isNotFoundDeletion(&call) || operation == protocol.OperationDeletePool && call.IsUncertain():
			if origin := s.Cluster.GetOrigin(pool); isAttempted[pool] && s.isFrozen(origin) {
				origins[origin] = true
			}
			isAttempted[pool] = true
		}
	}
	err := s.runTasks(makeTasks(slices.Sorted(maps.Keys(origins)), protocol.RecoveryStepListRaises, func(current *task, report *protocol.RecoveryReport) error {
		for _, pool := range report.EarlyDeletionPools {
			hasEarlyDeletion[pool] = true
		}
		current.requestNextPage(protocol.RecoveryStepListRaises, report)
		return nil
	}))
	s.options.Calls = slices.DeleteFunc(s.options.Calls, func(call RecordedCall) bool { return isNotFoundDeletion(&call) && hasEarlyDeletion[call.Request.Pool] })
	return err
}

// isLastingDecision reports whether call's record would still exist. Otherwise call can have succeeded before a deletion and
// a refused retry, and it can be the only sign of that use of its id.
func (s *settlement) isLastingDecision(call *RecordedCall) bool {
	return s.hasLastingPool(listPoolNames(call.Request.ListItems()))
}

// hasLastingPool reports whether no listed deletion can have removed one of pools.
func (s *settlement) hasLastingPool(pools []string) bool {
	return slices.ContainsFunc(pools, func(name string) bool { return !s.getPool(name).IsDeleted && !s.getPool(name).hasUncertainDeletion })
}

func isUncertainGrant(call RecordedCall) bool {
	return call.IsUncertain() && call.Request.Operation == protocol.OperationGrant
}

// omitRedundantGrants removes the unanswered grants of an id whose record no deletion can have erased. Each was a replay or a conflict.
func (s *settlement) omitRedundantGrants(groups []*callGroup) error {
	groups = slices.DeleteFunc(slices.Clone(groups), func(group *callGroup) bool { return !slices.ContainsFunc(group.calls, isUncertainGrant) })
	if err := s.probeIDs(groups); err != nil {
		return err
	}
	for _, group := range groups {
		if s.hasLastingPool(group.probe.Pools) {
			group.calls = slices.DeleteFunc(group.calls, isUncertainGrant)
		}
	}
	return nil
}
