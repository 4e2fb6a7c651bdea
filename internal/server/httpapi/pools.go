package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

// maxDeletionFenceCount bounds the repeats of a deletion while those of other callers are refused.
const maxDeletionFenceCount = 8

func (server *Server) handleCreatePool(exchange *exchange) {
	request := parsePoolCreation(exchange.parseBody(), exchange.parameter, server.backend.GetCluster())
	if server.answerPoolChange(exchange, request, "pool creation", "limit", request.Quantity) == protocol.CodeOK {
		server.view.RecordCreation()
	}
}

func (server *Server) handleAdjustment(exchange *exchange) {
	request := parseAdjustment(exchange.parseBody(), exchange.parameter, exchange.getIdempotencyKey())
	server.answerPoolChange(exchange, request, "pool adjustment", "id", request.ID, "delta", request.Quantity)
}

func (server *Server) handleGetPool(exchange *exchange) {
	status, code := server.view.GetPool(exchange.parameter)
	if code != protocol.CodeOK {
		exchange.writePoolRefusal(code)
		return
	}
	exchange.writeOutput(http.StatusOK, appendPoolStatus(exchange.output[:0], &status))
}

func (server *Server) handleListPools(exchange *exchange) {
	exchange.http.SetContentType(contentTypeJSON)
	exchange.http.Response.SetBodyRaw(server.view.EncodePools(encodePoolList))
}

func encodePoolList(pools []poolview.PoolStatus, complete bool) []byte {
	output := []byte(`{"pools":[`)
	for index := range pools {
		if index > 0 {
			output = append(output, ',')
		}
		output = appendPoolStatus(output, &pools[index])
	}
	output = strconv.AppendBool(append(output, `],"complete":`...), complete)
	return append(output, "}\n"...)
}

func (server *Server) handleDeletePool(exchange *exchange) {
	force, err := exchange.parseBooleanQuery("force")
	if err != nil {
		server.reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	request := protocol.Request{Operation: protocol.OperationDeletePool, Pool: exchange.parameter, Query: &protocol.Query{Force: force}}
	defer server.logPoolChange(exchange, request.Pool, "pool deletion", "force", force)
	for range maxDeletionFenceCount {
		if !server.fenceDeletion(exchange, &request) {
			return
		}
		if response := server.execute(exchange, request); response.Code != protocol.CodeCancelled {
			if response.Code == protocol.CodeOK {
				server.view.RecordDeletion(request.Pool)
			}
			server.metrics.countAnswer(request.Operation, response)
			exchange.writeAnswer(&request, response)
			return
		}
	}
	exchange.writePoolRefusal(protocol.CodeTimeout)
}

// fenceDeletion gives request the origin's fence, or responds and reports false. See "Delayed deletions" in spec/adjustments.md.
func (server *Server) fenceDeletion(exchange *exchange, request *protocol.Request) bool {
	query := &protocol.Query{Force: request.Query.Force}
	if !query.Force {
		if code := server.checkDeletion(request.Pool); code.IsRetryable() {
			server.refusePoolRead(exchange, code)
			return false
		} else if code != protocol.CodeOK {
			query.Rejection = code
		}
	}
	switch fence := server.execute(exchange, protocol.Request{Operation: protocol.OperationFenceDeletion, Pool: request.Pool, Query: query}); {
	case fence.Code.IsRetryable():
		server.metrics.countAnswer(request.Operation, fence)
		exchange.writeAnswer(request, fence)
	case query.Rejection != 0 && fence.Code != protocol.CodePoolDeleted:
		exchange.writePoolRefusal(query.Rejection)
	case !server.rejectAbandonedDeletion(exchange):
		request.Query = &protocol.Query{Force: query.Force, Claim: fence.Claim}
		return true
	}
	return false
}

// rejectAbandonedDeletion reports whether the caller has left. Its retry may since have been told that nothing was deleted.
func (front *frontend) rejectAbandonedDeletion(exchange *exchange) bool {
	hasLeft := getSocket(exchange.http.Conn()).HasPeerClosed()
	if hasLeft {
		front.reject(exchange, problemRequestTimeout, "the caller closed its end of the connection before the deletion began")
	}
	return hasLeft
}

// parseBooleanQuery returns false for a query parameter that is absent.
func (exchange *exchange) parseBooleanQuery(name string) (bool, error) {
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
	audit, code := server.view.AuditPool(pool)
	switch {
	case code != protocol.CodeOK:
		return code
	case audit.Totals.Deleted:
		// The origin knows whether the deletion has finished.
	case audit.HasUnreachableShard():
		// A partial sum proves nothing, because a silent shard's Allocated may be negative.
		return protocol.CodeRightsUnreachable
	case audit.Totals.Allocated > 0:
		return protocol.CodePoolInUse
	}
	return protocol.CodeOK
}

func (server *Server) handleExport(exchange *exchange) {
	allowPartial, err := exchange.parseBooleanQuery("partial")
	if err != nil {
		server.reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	export, code := server.view.StartExport(exchange.parameter, allowPartial)
	if code != protocol.CodeOK {
		server.refusePoolRead(exchange, code)
		return
	}
	exchange.writeLines(func(output []byte) ([]byte, error) {
		grants, err := export.ReadGrants()
		for index := range grants {
			output = append(appendGrantStatus(output, grants[index].ID, &grants[index]), '\n')
		}
		if err != nil && !errors.Is(err, io.EOF) {
			problem := refusals[protocol.CodeHomeUnreachable].problem
			output = append(problem.appendDocument(output, "the export is incomplete: "+err.Error()), '\n')
		}
		return output, err
	})
}
