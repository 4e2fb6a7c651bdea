package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

var errAccessRevoked = errors.New("the token's access to the pool has been revoked")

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
	distribution, code := server.view.GetDistribution(exchange.parameter)
	if code != protocol.CodeOK {
		exchange.writePoolRefusal(code)
		return
	}
	exchange.WritePoolStatus(&distribution)
}

// WritePoolStatus responds to GET /v1/pools/{pool}.
func (exchange *Exchange) WritePoolStatus(status *poolview.Distribution) {
	if exchange.output = appendDistribution(exchange.output[:0], status); !exchange.writeEntityTag(hashBody(exchange.output)) {
		exchange.writeOutput(http.StatusOK, exchange.output)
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
	// The lines are written after exchange has been recycled.
	pool, authorization := exchange.parameter, bytes.Clone(exchange.http.Request.Header.Peek("Authorization"))
	sendsHeartbeats := len(exchange.http.Request.Header.Peek(linestream.HeartbeatHeader)) > 0
	exchange.WriteLines(func(output []byte) ([]byte, error) {
		grants, err := export.ReadGrants()
		token, isAuthenticated := server.authenticate(authorization) // After the read, which can wait for a shard.
		if !isAuthenticated || !token.Scope.HasPool(pool) {
			return append(problemUnauthorized.appendDocument(output, "the export is incomplete: "+errAccessRevoked.Error()), '\n'), errAccessRevoked
		}
		for index := range grants {
			if (state == protocol.StateNone || grants[index].State == state) && isGrantInScope(token.Scope, &grants[index]) {
				output = appendExportLine(output, &grants[index])
			}
		}
		if err != nil && !errors.Is(err, io.EOF) {
			problem := refusals[protocol.CodeHomeUnreachable].problem
			output = append(problem.appendDocument(output, "the export is incomplete: "+err.Error()), '\n')
		}
		if len(output) == 0 && err == nil && sendsHeartbeats {
			output = append(output, linestream.HeartbeatByte)
		}
		return output, err
	})
	// A filter may never fill nginx's TLS buffer, which would withhold the header, the lines and the heartbeats.
	if state == protocol.StateNone && !exchange.scope.IsRestricted() && len(exchange.http.Request.Header.Peek(buffersExportsHeader)) > 0 {
		exchange.http.Response.Header.Del(bufferingHeader)
	}
}

// buffersExportsHeader is sent by a balancer that reads an export ahead of a slow caller.
const buffersExportsHeader = "Escrowd-Buffers-Exports"

// parseStateQuery returns StateNone, which no exported grant has, if the parameter is absent.
func (exchange *Exchange) parseStateQuery() (protocol.State, error) {
	name := exchange.query.Get("state")
	state := protocol.State(max(slices.Index(stateNames[:], name), 0))
	if state == protocol.StateNone && exchange.query.Has("state") {
		return state, fmt.Errorf("state=%.*q must be held, confirmed, released or expired", maxExcerptLength, name)
	}
	return state, nil
}
