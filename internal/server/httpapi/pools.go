package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
	if !force {
		if code := server.checkDeletion(request.Pool); code != protocol.CodeOK {
			exchange.writePoolRefusal(code)
			return
		}
	}
	if server.executePoolChange(exchange, request, "pool deletion", "force", force) == protocol.CodeOK {
		server.view.RecordDeletion(request.Pool)
	}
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
	audit, code := server.view.AuditPool(pool)
	switch {
	case code != protocol.CodeOK:
		return code
	case audit.Totals.Deleted:
		// The origin knows whether the deletion has finished.
	case !audit.Complete:
		// A partial sum proves nothing, because an unresponsive shard's Allocated may be negative.
		return protocol.CodeRightsUnreachable
	case audit.Totals.Allocated > 0:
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
		exchange.writePoolRefusal(code)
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
