package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxResponseTime is the longest that a running engine may take to respond to a Submit.
	maxResponseTime = 5 * time.Second
	// progressDelay is the time that guarantee 5 allows after the last fault has ended.
	progressDelay = 2 * time.Second

	minRetryDelay, maxRetryDelay = 5 * time.Millisecond, 100 * time.Millisecond
	// executeTimeout is long enough for several calls that time out.
	executeTimeout = 20 * time.Second
)

// Call is one request and its response.
type Call struct {
	Request protocol.Request
	// Response has Code 0 while there is no response. It stays so if the node was down or went down.
	Response   protocol.Response
	Start, End time.Duration

	node   topology.NodeID
	token  uint64
	onDone func(*Call)
	// servingMapVersion is the true one at Start.
	servingMapVersion uint32
}

// GetWait returns the time from the arrival to the response.
func (call *Call) GetWait() time.Duration { return call.End - call.Start }

// IsFinal reports whether the call has a response that says what it did.
func (call *Call) IsFinal() bool { return call.Response.Code != 0 && !call.Response.Code.IsRetryable() }

func (call *Call) String() string {
	request, response := &call.Request, &call.Response
	return fmt.Sprintf("%s(id=%q items=%v ttlMillis=%d releaseID=%q) at node %s in [%v, %v] -> %s replayed=%v",
		operationNames[request.Operation], request.ID, request.ListItems(), request.TTLMillis, request.ReleaseID,
		formatID(call.node), call.Start, call.End, codeNames[response.Code], response.Replayed)
}

// Submit sends a request to a node once. onDone, unless nil, runs when the response has arrived or the
// connection has broken.
func (simulator *Simulator) Submit(id topology.NodeID, request protocol.Request, onDone func(*Call)) *Call {
	call := &Call{Request: request, Start: simulator.now, node: id, onDone: onDone, servingMapVersion: simulator.getServingCluster().GetMapVersion()}
	simulator.recorder.addCall(call)
	simulator.oversell.recordRequest(request)
	simulator.traceEvent("call %v", call)
	if process := simulator.nodes[id].process; process != nil {
		process.pendingCalls = append(process.pendingCalls, call)
		process.enqueue(input{call: call})
	} else {
		simulator.finishCall(call)
	}
	return call
}

// SubmitUntilFinal sends a request to random nodes of a site until it has a final response, and then
// calls onDone, unless it is nil. The returned Call spans all attempts.
func (simulator *Simulator) SubmitUntilFinal(siteIndex int, request protocol.Request, onDone func(*Call)) *Call {
	overall := &Call{Request: request, Start: simulator.now}
	var sendAttempt func()
	sendAttempt = func() {
		simulator.Submit(simulator.drawSiteNode(siteIndex), request, func(attempt *Call) {
			if !attempt.IsFinal() {
				simulator.Schedule(drawUniform(simulator.random, minRetryDelay, maxRetryDelay), sendAttempt)
				return
			}
			overall.Response, overall.End, overall.node = attempt.Response, attempt.End, attempt.node
			if onDone != nil {
				onDone(overall)
			}
		})
	}
	sendAttempt()
	return overall
}

// Execute is SubmitUntilFinal followed by WaitForResponses.
func (simulator *Simulator) Execute(siteIndex int, request protocol.Request) *Call {
	call := simulator.SubmitUntilFinal(siteIndex, request, nil)
	simulator.WaitForResponses(call)
	return call
}

// WaitForResponses advances the simulation until each call has a response.
func (simulator *Simulator) WaitForResponses(calls ...*Call) {
	for _, call := range calls {
		if !simulator.runUntil(executeTimeout, func() bool { return call.Response.Code != 0 }) {
			simulator.reportViolation("%v has no response after timeout=%v", call, executeTimeout)
		}
	}
}

// MakeID returns an unused request id whose home is the given site.
func (simulator *Simulator) MakeID(siteIndex int) string {
	return simulator.makePrefixedID("@" + simulator.cluster.Sites[siteIndex].Name + ":")
}

// MakeHomedID returns an unused request id whose home is the given shard.
func (simulator *Simulator) MakeHomedID(home topology.ShardID) string {
	if home.GetIndex() >= simulator.cluster.Sites[home.GetSiteIndex()].GetInitialShardCount() {
		return simulator.MakeShardID(home)
	}
	for {
		if id := simulator.MakeID(home.GetSiteIndex()); simulator.getHome(id) == home {
			return id
		}
	}
}

// getHome returns shard 0 for an id that names an unknown site.
func (simulator *Simulator) getHome(id string) topology.ShardID {
	home, _ := simulator.cluster.GetHomeShard(id)
	return home
}

// MakeBareID returns an unused request id without a site prefix.
func (simulator *Simulator) MakeBareID() string { return simulator.makePrefixedID("") }

func (simulator *Simulator) makePrefixedID(prefix string) string {
	simulator.recorder.generatedIDCount++
	return simulator.padName(fmt.Sprintf("%sr%d", prefix, simulator.recorder.generatedIDCount))
}

func (simulator *Simulator) padName(name string) string {
	const maxNameLength = 255
	if !simulator.config.HasLongNames {
		return name
	}
	return name + strings.Repeat("x", maxNameLength-len(name))
}

func (simulator *Simulator) drawSiteNode(siteIndex int) topology.NodeID {
	for nodes := simulator.cluster.Sites[siteIndex].Nodes; ; {
		if index := simulator.random.IntN(len(nodes)); !nodes[index].IsRemoved() {
			return topology.MakeNodeID(siteIndex, index)
		}
	}
}

func (simulator *Simulator) drawSite() int {
	return simulator.random.IntN(len(simulator.getServingCluster().Sites))
}

// handleResponse implements engine.Config.Respond.
func (process *process) handleResponse(token uint64, response *protocol.Response) {
	simulator := process.simulator
	index := slices.IndexFunc(process.pendingCalls, func(call *Call) bool { return call.token == token })
	if index < 0 || response.Code == 0 {
		simulator.reportViolation("node %s sent response=%+v for token=%d, which is empty or not the first", formatID(process.node.id), *response, token)
		return
	}
	call := process.pendingCalls[index]
	process.pendingCalls = slices.Delete(process.pendingCalls, index, index+1)
	call.Response = *response
	if response.Code == protocol.CodeInvalidRequest && process.engine.GetStatus().ServingMapVersion < call.servingMapVersion && process.cluster.GetMapVersion() < call.servingMapVersion {
		call.Response.Code = protocol.CodeHomeUnreachable // The node has neither the new configuration nor a packet from a peer that has.
	}
	if response.Code == protocol.CodeInvalidRequest && process.cluster.CountRecoveries() < simulator.cluster.CountRecoveries() {
		call.Response.Code = protocol.CodeHomeUnreachable // Likewise for an id that names a new incarnation.
	}
	if wait := simulator.now - max(call.Start, process.resumedAt); wait > maxResponseTime && process.node.processor == nil {
		simulator.reportViolation("%v took wait=%v, more than %v", call, wait, maxResponseTime)
	}
	simulator.finishCall(call)
}

func (simulator *Simulator) finishCall(call *Call) {
	call.End = simulator.now
	simulator.recorder.pendingCount--
	simulator.statistics["response: "+codeNames[call.Response.Code]]++
	encoded, _ := call.Response.MarshalMsg(nil) // Fails only for types that a response does not contain.
	simulator.hashOutput(call.token, encoded)
	simulator.traceEvent("response %v", call)
	simulator.recorder.recordOrderResponse(call)
	if err := simulator.oversell.checkResponse(call); err != nil {
		simulator.reportViolation("%w", err)
	}
	// The engine is in the middle of its iteration, and what that commits has not been observed yet.
	simulator.Schedule(0, func() {
		simulator.checkCallResult(call)
		if call.onDone != nil {
			call.onDone(call)
		}
	})
}

// checkCallResult compares a response with the committed state, and with guarantee 5.
func (simulator *Simulator) checkCallResult(call *Call) {
	request, code := &call.Request, call.Response.Code
	simulator.checkMapCoverage(call)
	simulator.checkRemoteDurability(call)
	switch {
	case code == protocol.CodePoolInUse:
		first, calls := call, simulator.recorder.calls
		if call.Response.Replayed {
			first = calls[slices.IndexFunc(calls, func(other *Call) bool {
				return other.Request.Operation == request.Operation && other.Request.Pool == request.Pool && other.Request.Query.DeletionKey == request.Query.DeletionKey
			})]
		}
		if pool := simulator.committed.getPool(request.Pool); pool.totals.Allocated == 0 && pool.lastAllocatedAt < first.Start {
			simulator.reportViolation("false refusal: %v, but allocated=0 since %v", call, pool.lastAllocatedAt)
		}
	case simulator.recorder.hasOrders && request.Operation.IsSale() && call.IsFinal():
		simulator.checkOrderResult(call)
	case code == protocol.CodeSoldOut && isClaim(request):
		// A replay repeats a decision that an earlier call with this id has made.
		start := call.Start
		if call.Response.Replayed {
			start = simulator.recorder.firstCalls[request.ID].Start
		}
		item := call.getRefusedItem()
		quantity := max(item.Quantity, -item.Quantity)
		if minimum := simulator.committed.findMinUnallocated(item.Pool, start); minimum >= quantity {
			simulator.reportViolation("false refusal: %v, but unallocated>=%d since %v", call, minimum, start)
		}
	case code.IsRetryable() && call.Start >= simulator.progressFrom:
		simulator.reportViolation("no progress: %v, although no fault has been in force since %v", call, simulator.progressFrom-progressDelay)
	}
}

func isClaim(request *protocol.Request) bool {
	return request.Operation == protocol.OperationGrant || request.Operation == protocol.OperationAdjust
}
