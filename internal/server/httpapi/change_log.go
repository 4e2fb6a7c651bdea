package httpapi

import "github.com/escrowd/escrowd/internal/cluster/protocol"

<<<<<<< HEAD
// answerPoolChange is answerRequest with a log record. Failed calls are logged too, since a 503 may have taken effect.
func (server *Server) answerPoolChange(exchange *exchange, request protocol.Request, message string, attributes ...any) protocol.Code {
	code := server.answerRequest(exchange, request)
	server.logPoolChange(exchange, request.Pool, message, attributes...)
	return code
}

func (server *Server) logPoolChange(exchange *exchange, pool, message string, attributes ...any) {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// answerPoolChange is answerRequest with a log record. Failed calls are logged too, since a 503 may have taken effect.
func (server *Server) answerPoolChange(exchange *exchange, request protocol.Request, message string, attributes ...any) protocol.Code {
=======
// executePoolChange is executeAndRespond with a log record. Failed calls are logged too, since a 503 may have taken effect.
func (server *Server) executePoolChange(exchange *Exchange, request protocol.Request, message string, attributes ...any) protocol.Code {
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	tokenName := ""
	if server.credentials != nil {
		tokenName = server.credentials.GetTokenName(ParseBearerToken(exchange.http.Request.Header.Peek("Authorization")))
	}
<<<<<<< HEAD
	server.logger.With("pool", pool).With(attributes...).Info(message,
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	code := server.answerRequest(exchange, request)
	server.logger.With("pool", request.Pool).With(attributes...).Info(message,
=======
	code := server.executeAndRespond(exchange, request)
	server.logger.With("pool", request.Pool).With(attributes...).Info(message,
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		"status", exchange.http.Response.StatusCode(), "token_name", tokenName, "client", exchange.http.RemoteIP().String())
}
