package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
)

// A remotely durable write is executed like any other. Its response then waits until the off-site copy has all that the
// shard had committed by then, which also covers a replay. It also waits until a remote witness has saved that commit,
// so that the site cannot resume on older disks.

const (
	// remoteCallFlag is set in the id of such a call, so that the response to a late duplicate waits too.
	remoteCallFlag = 1 << 63
	// copyParkingKey is no pool's name. The calls that wait for a copy share the slots of one pool.
	copyParkingKey = "\x00"
	// maxRemoteResponses bounds the responses that wait at one leader.
	maxRemoteResponses = 1 << 16
)

// remoteCalls holds a leader's calls with protocol.Request.IsRemote.
type remoteCalls struct {
	// isDeferred has the callers of responses.
	isDeferred     map[allocator.Caller]bool
	responses      []remoteResponse // Oldest first.
	requiredLength int64
}

type remoteResponse struct {
	protocol.Response
	caller    allocator.Caller
	length    int64
	index     uint64
	expiresAt time.Duration
}

func (calls *remoteCalls) getNextDeadline() time.Duration {
	if len(calls.responses) == 0 {
		return deadline.Never
	}
	return calls.responses[0].expiresAt
}

// deferRemoteResponse reports whether it has taken over the delivery of response.
func (engine *Engine) deferRemoteResponse(shard topology.ShardID, caller allocator.Caller, response *protocol.Response) bool {
	if response == nil || response.Code.IsRetryable() || response.Code == protocol.CodePoolClosed {
		return false
	}
	leader := engine.findLeader(shard)
	calls, length := &leader.remoteCalls, leader.leadership.GetRecordLength()
	switch {
	case calls.isDeferred[caller]:
		return true
	case len(calls.responses) >= maxRemoteResponses:
		network{engine}.sendResponse(shard, caller, &protocol.Response{Code: protocol.CodeCopyUnreachable})
		return true
	}
	deferred := remoteResponse{*response, caller, length, leader.leadership.GetAppliedIndex(), engine.now.Monotonic + timing.ShardCallTimeout}
	if cart := response.Grant.Cart; cart != nil {
		deferred.Grant.Cart = &protocol.Cart{Items: slices.Clone(cart.Items)}
	}
	if failpoint.IsEnabled("remote_replay_not_deferred") {
		if response.Replayed {
			return false
		}
	}
	calls.isDeferred[caller], calls.responses, calls.requiredLength = true, append(calls.responses, deferred), length
	network{engine}.ReportParked(shard, caller, copyParkingKey)
	return true
}

func (engine *Engine) releaseRemoteResponses(leader *leader) {
	calls := &leader.remoteCalls
	if len(calls.responses) == 0 {
		return
	}
	leader.leadership.RequireWitnessedIndex(calls.responses[len(calls.responses)-1].index)
	for witnessedIndex := leader.leadership.GetWitnessedIndex(); len(calls.responses) > 0; {
		oldest := &calls.responses[0]
		if leader.copySender == nil || oldest.length > leader.copySender.GetAcknowledgedLength() || oldest.index > witnessedIndex {
			if engine.now.Monotonic < oldest.expiresAt {
				return
			}
			oldest.Response = protocol.Response{Code: protocol.CodeCopyUnreachable}
		}
		network{engine}.sendResponse(leader.leadership.GetShard(), oldest.caller, &oldest.Response)
		delete(calls.isDeferred, oldest.caller)
		*oldest, calls.responses = remoteResponse{}, calls.responses[1:]
	}
}

// redirectRemoteCalls follows the end of a leadership. The next leader replays each response.
func (engine *Engine) redirectRemoteCalls(leader *leader) {
	for _, deferred := range leader.remoteCalls.responses {
		network{engine}.sendResponse(leader.leadership.GetShard(), deferred.caller, nil)
	}
}

// haltOnDivergedCopy stops a shard that lacks a commit of its off-site copy. A deposed leader cannot commit the halt.
func (engine *Engine) haltOnDivergedCopy(leader *leader) {
	if leader.copySender == nil || !leader.IsServing() {
		return
	}
	if holder, found := leader.copySender.FindContradictingHolder(); found {
		leader.Halt(engine.now, fmt.Sprintf("the off-site copy on node=%s has commits that this shard lacks", engine.config.Cluster.FormatNode(holder)))
	}
}
