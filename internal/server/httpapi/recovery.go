package httpapi

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// RecoveryPath takes one step of `escrowd cluster recover` or `escrowd cluster settle`. Its bodies are a protocol.Request and a
// protocol.Response in MessagePack.
const RecoveryPath = "/v1/cluster/recovery"

const recoveryContentType = "application/vnd.msgpack"

func (server *Server) handleRecoveryStep(exchange *Exchange) {
	request, err := protocol.DecodeRecoveryStep(exchange.getBody())
	if err != nil {
		if msgp.NextType(exchange.getBody()) != msgp.ArrayType {
			err = cmp.Or(exchange.parseBody().finish(), err)
		}
		server.Reject(exchange, problemInvalidRequest, fmt.Sprintf("body is not a step of `escrowd cluster recover` or `escrowd cluster settle`: %v", err))
		return
	}
	responses := make([]protocol.Response, 1)
	server.backend.Execute([]protocol.Request{request}, responses)
	output, _ := responses[0].MarshalMsg(exchange.output[:0]) // Fails only for types that a response does not contain.
	exchange.writeOutput(http.StatusOK, output)
	exchange.http.SetContentType(recoveryContentType)
}
