package disaster

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// The unanswered lines that are known to have had no effect. See "Writes without a response" in spec/settlement.md.

// attemptKey is equal for the attempts of one write.
type attemptKey struct {
	refusalKey, parent string
	opensAtMillis      int64
}

func makeAttemptKey(request *protocol.Request) attemptKey {
	key := attemptKey{refusalKey: ledger.GetRefusalKey(request)}
	if request.Query != nil {
		key.parent, key.opensAtMillis = protocol.GetParent(request.Query.Ancestors), request.Query.OpensAtMillis
	}
	return key
}

// omitRefusedAttempts ignores the order of the lines, because a refusal holds for the earlier attempts and the later ones.
func omitRefusedAttempts(calls []RecordedCall, refusedRequests []protocol.Request) []RecordedCall {
	isRefused := map[attemptKey]bool{}
	for index := range refusedRequests {
		isRefused[makeAttemptKey(&refusedRequests[index])] = true
	}
	return slices.DeleteFunc(slices.Clone(calls), func(call RecordedCall) bool { return call.IsUncertain() && isRefused[makeAttemptKey(&call.Request)] })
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
		if slices.ContainsFunc(group.probe.Pools, func(name string) bool { return !s.getPool(name).IsDeleted && !s.getPool(name).hasUncertainDeletion }) {
			group.calls = slices.DeleteFunc(group.calls, isUncertainGrant)
		}
	}
	return nil
}
