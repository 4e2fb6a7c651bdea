package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// maxDeletionFenceCount bounds the repeats of a deletion while those of other callers are refused.
	maxDeletionFenceCount = 8
	// A refusal advances the fence deletionRefusalDelay after its request arrived, and no deletion uses a fence that may have
	// advanced over maxFenceLag after its own arrival. The difference covers the resolution of the kernel's arrival times.
	deletionRefusalDelay = 500 * time.Millisecond
	maxFenceLag          = 450 * time.Millisecond
)

func (server *Server) handleCreatePool(exchange *Exchange) {
	request := parsePoolCreation(exchange.parseBody(), exchange.parameter, server.backend.GetCluster())
	if server.executePoolChange(exchange, request, "pool creation", "limit", request.Quantity) == protocol.CodeOK {
		server.view.RecordCreation(request.Pool)
	}
}

func (server *Server) handleAdjustment(exchange *Exchange) {
	request := parseAdjustment(exchange.parseBody(), exchange.parameter, exchange.getIdempotencyKey())
	server.executePoolChange(exchange, request, "pool adjustment", "id", request.ID, "delta", request.Quantity)
}

func (server *Server) handleGetPool(exchange *Exchange) {
	status, code := server.view.GetPool(exchange.parameter)
	if code != protocol.CodeOK {
		exchange.writePoolRefusal(code)
		return
	}
	exchange.writeOutput(http.StatusOK, appendPoolStatus(exchange.output[:0], &status))
}

func (server *Server) handleDeletePool(exchange *Exchange) {
	force, err := exchange.parseBooleanQuery("force")
	if err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	request := protocol.Request{Operation: protocol.OperationDeletePool, Pool: exchange.parameter, Query: &protocol.Query{Force: force}}
	defer server.logPoolChange(exchange, request.Pool, "pool deletion", "force", force)
	arrivedAt := time.Now().Add(-exchange.GetSocket().GetIdleTime()) // The request may have waited while this process was paused.
	var rejection protocol.Code
	for range maxDeletionFenceCount {
		if !server.fenceDeletion(exchange, &request, rejection, arrivedAt) {
			return
		}
		switch response := server.execute(exchange, request); {
		case response.Code == protocol.CodeCancelled:
			rejection = 0
		case response.Code == protocol.CodePoolInUse || response.Code == protocol.CodePoolNotFound && !response.Replayed:
			rejection = response.Code
		default:
			if response.Code == protocol.CodeOK {
				server.view.RecordDeletion(request.Pool)
			}
			server.metrics.countResponse(request.Operation, response)
			exchange.writeResponse(&request, response)
			return
		}
	}
	exchange.writePoolRefusal(protocol.CodeTimeout)
}

// fenceDeletion gives request the origin's fence, or responds and reports false. rejection is the origin's refusal of
// request, or 0. See "Delayed deletions" in spec/adjustments.md.
func (server *Server) fenceDeletion(exchange *Exchange, request *protocol.Request, rejection protocol.Code, arrivedAt time.Time) bool {
	query := &protocol.Query{Force: request.Query.Force, Rejection: rejection}
	if !query.Force && rejection == 0 {
		if code := server.checkDeletion(request.Pool); code.IsRetryable() {
			server.refusePoolRead(exchange, code)
			return false
		} else if code != protocol.CodeOK {
			query.Rejection = code
		}
	}
	if query.Rejection != 0 {
		time.Sleep(time.Until(arrivedAt.Add(deletionRefusalDelay)))
	}
	response := server.execute(exchange, protocol.Request{Operation: protocol.OperationFenceDeletion, Pool: request.Pool, Query: query})
	switch {
	case response.Code.IsRetryable():
	case response.Code != protocol.CodePoolDeleted && query.Rejection != 0:
		response = &protocol.Response{Code: query.Rejection}
	case response.Code != protocol.CodePoolDeleted && mayFenceFollowRetry(response, arrivedAt):
		response = &protocol.Response{Code: protocol.CodeTimeout}
	default:
		request.Query = &protocol.Query{Force: query.Force, Claim: response.Claim}
		return !server.RejectAbandonedDeletion(exchange)
	}
	server.metrics.countResponse(request.Operation, response)
	exchange.writeResponse(request, response)
	return false
}

// mayFenceFollowRetry reports whether fence may count the refusal of a request that arrived after arrivedAt.
func mayFenceFollowRetry(fence *protocol.Response, arrivedAt time.Time) bool {
	return fence.Claim > 1 && time.Since(arrivedAt)-time.Duration(fence.Report.AgeMillis)*time.Millisecond > maxFenceLag
}

// RejectAbandonedDeletion reports whether the caller has left. Its retry may since have been told that nothing was deleted.
func (front *Frontend) RejectAbandonedDeletion(exchange *Exchange) bool {
	hasLeft := exchange.GetSocket().HasPeerClosed()
	if hasLeft {
		front.Reject(exchange, problemRequestTimeout, "the caller closed its end of the connection before the deletion began")
	}
	return hasLeft
}

// parseBooleanQuery returns false for a query parameter that is absent.
func (exchange *Exchange) parseBooleanQuery(name string) (bool, error) {
	switch value := exchange.query.Get(name); {
	case value == "true":
		return true, nil
	case value == "false" || !exchange.query.Has(name):
		return false, nil
	default:
		return false, fmt.Errorf("%s=%.*q must be true or false", name, maxExcerptLength, value)
	}
}

// checkDeletion rejects a deletion without force that cannot succeed, before it would drain the other
// shards of their rights. The origin decides the rest, so a call that races this check is still safe.
func (server *Server) checkDeletion(pool string) protocol.Code {
	startedAt := time.Now()
	audit, code := server.view.AuditPool(pool)
	switch {
	case code != protocol.CodeOK:
		return code
	case audit.Totals.Deleted:
		// The origin knows whether the deletion has finished.
	case audit.HasUnreachableShard():
		// A partial sum proves nothing, because an unresponsive shard's Allocated may be negative.
		return protocol.CodeRightsUnreachable
	case audit.Totals.HadDetachedHandoff || time.Since(startedAt) >= protocol.RecentCreditInterval:
		// Allocated may include a release that completed before the audit.
	case audit.Totals.Allocated > 0:
		// No shard's Allocated changes while their sum is 0, so readings from different instants prove this too.
		return protocol.CodePoolInUse
	}
	return protocol.CodeOK
}

func (server *Server) handleExport(exchange *Exchange) {
	allowPartial, partialErr := exchange.parseBooleanQuery("partial")
	state, stateErr := exchange.parseStateQuery()
	if err := cmp.Or(partialErr, stateErr); err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	export, code := server.view.StartExport(exchange.parameter, allowPartial)
	if code != protocol.CodeOK {
		server.refusePoolRead(exchange, code)
		return
	}
	exchange.WriteLines(func(output []byte) ([]byte, error) {
		grants, err := export.ReadGrants()
		for index := range grants {
			if state == protocol.StateNone || grants[index].State == state {
				output = append(appendGrantStatus(output, grants[index].ID, &grants[index]), '\n')
			}
		}
		if err != nil && !errors.Is(err, io.EOF) {
			problem := refusals[protocol.CodeHomeUnreachable].problem
			output = append(problem.appendDocument(output, "the export is incomplete: "+err.Error()), '\n')
		}
		return output, err
	})
}

// parseStateQuery returns StateNone, which no exported grant has, if the parameter is absent.
func (exchange *Exchange) parseStateQuery() (protocol.State, error) {
	name := exchange.query.Get("state")
	state := protocol.State(max(slices.Index(stateNames[:], name), 0))
	if state == protocol.StateNone && exchange.query.Has("state") {
		return state, fmt.Errorf("state=%.*q must be held, confirmed, released or expired", maxExcerptLength, name)
	}
	return state, nil
}
