package httpapi

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// executePoolChange is executeAndRespond with a log record. Failed calls are logged too, since a 503 may have taken effect.
func (server *Server) executePoolChange(exchange *Exchange, request protocol.Request, message string, attributes ...any) protocol.Code {
	tokenName := ""
	if server.credentials != nil {
		tokenName = server.credentials.GetTokenName(ParseBearerToken(exchange.http.Request.Header.Peek("Authorization")))
	}
	code := server.executeAndRespond(exchange, request)
	server.logger.With("pool", request.Pool).With(attributes...).Info(message,
		"status", exchange.http.Response.StatusCode(), "token_name", tokenName, "client", exchange.http.RemoteIP().String())
	return code
}
