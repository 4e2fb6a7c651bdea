package httpapi

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// executePoolChange is executeAndRespond with a log record. Failed calls are logged too, since a 503 may have taken effect.
func (server *Server) executePoolChange(exchange *Exchange, request protocol.Request, message string, attributes ...any) protocol.Code {
	code := protocol.CodeInvalidRequest
	if server.admitSiteWeights(exchange, &request) {
		code = server.executeAndRespond(exchange, request)
	}
	server.logPoolChange(exchange, request.Pool, message, attributes...)
	return code
}

func (server *Server) logPoolChange(exchange *Exchange, pool, message string, attributes ...any) {
	tokenName := ""
	if server.credentials != nil {
		tokenName = server.credentials.GetTokenName(ParseBearerToken(exchange.http.Request.Header.Peek("Authorization")))
	}
	server.logger.With("pool", pool).With(attributes...).Info(message,
		"status", exchange.http.Response.StatusCode(), "token_name", tokenName, "client", exchange.http.RemoteIP().String())
}
