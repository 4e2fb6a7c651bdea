package httpapi

import "github.com/escrowd/escrowd/internal/protocol"

// execute sends one request to its shard.
func (server *Server) execute(exchange *exchange, request protocol.Request) *protocol.Response {
	exchange.request[0] = request
	server.backend.Execute(exchange.request[:], exchange.response[:])
	return &exchange.response[0]
}

// answerRequest executes a request that was parsed from exchange.object and writes its answer. It
// returns the answer's code, or CodeInvalidRequest if the body was invalid.
func (server *Server) answerRequest(exchange *exchange, request protocol.Request) protocol.Code {
	if err := exchange.object.finish(); err != nil {
		server.reject(exchange, problemInvalidRequest, err.Error())
		return protocol.CodeInvalidRequest
	}
	response := server.execute(exchange, request)
	if err := server.findIDError(&request, response); err != nil {
		server.reject(exchange, problemInvalidRequest, err.Error())
	} else {
		server.metrics.countAnswer(request.Operation, response)
		exchange.writeAnswer(&request, response)
	}
	return response.Code
}

func (server *Server) handleGrant(exchange *exchange) {
	server.answerRequest(exchange, parseGrant(exchange.parseBody(), exchange.getIdempotencyKey()))
}

func (server *Server) handleRelease(exchange *exchange) {
	server.answerRequest(exchange, parseRelease(exchange.parseBody(), exchange.parameter, exchange.getIdempotencyKey()))
}

// makeIDHandler returns the handler of an operation whose only parameter is the id in the path.
func makeIDHandler(operation protocol.Operation) func(*Server, *exchange) {
	return func(server *Server, exchange *exchange) {
		server.answerRequest(exchange, protocol.Request{Operation: operation, ID: exchange.parameter})
	}
}
