package proxy

import (
	"context"
	"net/http"
	"time"

	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// handleProfile responds with a profile of the proxy, if a node lets the caller's token read its own.
func (relay *relay) handleProfile(exchange *httpapi.Exchange, _ *httpapi.Route, upstream *upstream) {
	ctx, cancel := context.WithCancel(context.Background())
	defer exchange.RunAfterResponse(cancel)
	timer := time.AfterFunc(relayTimeout, cancel)
	defer timer.Stop()
	response, err := upstream.SendRequest(ctx, http.MethodGet, httpapi.ProfilePath, nil, nil)
	if err != nil {
		exchange.WriteResult(relay.convertUpstreamError(err))
		return
	}
	defer exchange.RunAfterResponse(func() { _ = response.Body.Close() })
	if response.StatusCode == http.StatusOK {
		relay.WriteProfile(exchange)
	} else {
		relay.copyResponse(exchange, response, timer)
	}
}
