package httpapi

import "github.com/escrowd/escrowd/internal/cluster/protocol"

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

// callParser returns the request of a single call. Its error is that of exchange.object.finish.
type callParser func(*exchange) protocol.Request

func (exchange *exchange) parseGrantCall() protocol.Request {
	return parseGrant(exchange.parseBody(), exchange.getIdempotencyKey())
}

func (exchange *exchange) parseReleaseCall() protocol.Request {
	return parseRelease(exchange.parseBody(), exchange.parameter, exchange.getIdempotencyKey())
}

// makeIDParser returns the parser of an operation whose only parameter is the id in the path.
func makeIDParser(operation protocol.Operation) callParser {
	return func(exchange *exchange) protocol.Request {
		return protocol.Request{Operation: operation, ID: exchange.parameter}
	}
}

func (server *Server) handleGrant(exchange *exchange) {
	server.answerRequest(exchange, exchange.parseGrantCall())
}

func (server *Server) handleRelease(exchange *exchange) {
	server.answerRequest(exchange, exchange.parseReleaseCall())
}

func makeIDHandler(operation protocol.Operation) func(*Server, *exchange) {
	parseCall := makeIDParser(operation)
	return func(server *Server, exchange *exchange) { server.answerRequest(exchange, parseCall(exchange)) }
}
