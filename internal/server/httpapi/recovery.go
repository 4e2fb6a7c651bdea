package httpapi

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// RecoveryPath takes one step of `escrowd cluster recover` or `escrowd cluster settle`. Its bodies are a protocol.Request and a
// protocol.Response in MessagePack.
const RecoveryPath = "/v1/cluster/recovery"

const recoveryContentType = "application/vnd.msgpack"

func (server *Server) handleRecoveryStep(exchange *Exchange) {
	requests, responses := make([]protocol.Request, 1), make([]protocol.Response, 1)
	if _, err := requests[0].UnmarshalMsg(exchange.getBody()); err != nil ||
		requests[0].Operation != protocol.OperationRecoverShard && requests[0].Operation != protocol.OperationRecoverNode {
		server.Reject(exchange, problemInvalidRequest, fmt.Sprintf("body is not a step of `escrowd cluster recover` or `escrowd cluster settle`: %v",
			cmp.Or(exchange.parseBody().finish(), err)))
		return
	}
	server.backend.Execute(requests, responses)
	output, _ := responses[0].MarshalMsg(exchange.output[:0]) // Fails only for types that a response does not contain.
	exchange.writeOutput(http.StatusOK, output)
	exchange.http.SetContentType(recoveryContentType)
}
