package httpapi

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// execute sends one request to its shard.
func (server *Server) execute(exchange *Exchange, request protocol.Request) *protocol.Response {
	if request.Operation.IsSaleCall() {
		return server.executeSaleCall(request)
	}
	exchange.request[0] = request
	server.backend.Execute(exchange.request[:], exchange.response[:])
	return &exchange.response[0]
}

// executeAndRespond executes a request that was parsed from exchange.object and writes its response. It
// returns the response's code, or CodeInvalidRequest if the body was invalid.
func (server *Server) executeAndRespond(exchange *Exchange, request protocol.Request) protocol.Code {
	if !server.admitParsedBody(exchange) {
		return protocol.CodeInvalidRequest
	}
	if err := applyScope(exchange.scope, &request); err != nil {
		server.Reject(exchange, ProblemForbidden, err.Error())
		return protocol.CodeOutOfScope
	}
	response := server.execute(exchange, request)
	if err := server.findIDError(&request, response); err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
	} else {
		server.metrics.countResponse(request.Operation, response)
		exchange.writeResponse(&request, response)
	}
	return response.Code
}

// callParser returns the request of a single call. Its error is that of exchange.object.finish.
type callParser func(*Exchange) protocol.Request

// ParseCall returns the request of a route for which IsGrantCall is true, or rejects it and returns false.
func (front *Frontend) ParseCall(exchange *Exchange, route *Route) (request protocol.Request, isValid bool) {
	request = route.parseCall(exchange)
	return request, front.admitParsedBody(exchange)
}

// admitParsedBody rejects the request and returns false if exchange.object has an error.
func (front *Frontend) admitParsedBody(exchange *Exchange) bool {
	err := exchange.object.finish()
	if err != nil {
		front.Reject(exchange, problemInvalidRequest, err.Error())
	}
	return err == nil
}

func (exchange *Exchange) parseGrantCall() protocol.Request {
	return parseGrant(exchange.parseBody(), exchange.getIdempotencyKey())
}

func (exchange *Exchange) parseConfirmCall() protocol.Request {
	return parseConfirm(exchange.parseBody(), exchange.parameter)
}

func (exchange *Exchange) parseReleaseCall() protocol.Request {
	return parseRelease(exchange.parseBody(), exchange.parameter, exchange.getIdempotencyKey())
}

func (exchange *Exchange) parseExtensionCall() protocol.Request {
	return parseExtension(exchange.parseBody(), exchange.parameter, exchange.getIdempotencyKey())
}

func (exchange *Exchange) parseAmendmentCall() protocol.Request {
	return parseAmendment(exchange.parseBody(), exchange.parameter, exchange.getIdempotencyKey())
}

func (exchange *Exchange) parseCancelCall() protocol.Request {
	return parseCancel(exchange.parseBody(), exchange.parameter)
}

func (exchange *Exchange) parseGetCall() protocol.Request {
	return protocol.Request{Operation: protocol.OperationGetGrant, ID: exchange.parameter}
}

func makeCallHandler(parseCall callParser) func(*Server, *Exchange) {
	return func(server *Server, exchange *Exchange) { server.executeAndRespond(exchange, parseCall(exchange)) }
}
