package proxy

import (
	"context"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/server/rawio"
)

const (
	// maxEventReads bounds the reads of the feed in progress, each of which holds a connection of its caller and one to a node.
	maxEventReads = 256
	// connectionsPerEventRead lowers that bound where descriptors are few. Grant calls can hold three quarters of the connections.
	connectionsPerEventRead = 8
	// eventCallerPollInterval also bounds the rate at which abandoned reads make the proxy reconnect to a node.
	eventCallerPollInterval = 500 * time.Millisecond
)

// handleEvents relays a read of the feed, unless readers hold all the connections that they may.
func (relay *relay) handleEvents(exchange *httpapi.Exchange, route *httpapi.Route, upstream *upstream) {
	select {
	case relay.eventSlots <- struct{}{}:
		defer exchange.RunAfterResponse(func() { <-relay.eventSlots })
	default:
		err := makeOverloadError("the proxy has reached limit=%d of reads of the event feed in progress", cap(relay.eventSlots))
		upstream.proxy.recordResult("request", "", err)
		exchange.WriteResult(relay.convertUpstreamError(convertClientError(err)))
		exchange.GetRequestCtx().SetConnectionClose() // Refused readers must not fill the connection limit either.
		return
	}
	switch page, err := relay.resolveEventQuery(exchange, upstream); {
	case err != nil:
		exchange.WriteResult(relay.convertUpstreamError(convertClientError(err)))
	case len(page.Events) > 0:
		exchange.WriteEventPage(page)
	default:
		relay.relayRequest(exchange, route, upstream)
	}
}

// resolveEventQuery replaces what each node would resolve in its own way, since the request can move to another.
// It returns the page that it has read for that, whose events precede the new cursor.
func (relay *relay) resolveEventQuery(exchange *httpapi.Exchange, upstream *upstream) (api.EventPage, error) {
	connected, query := upstream.client.Load(), exchange.GetQuery()
	ctx, cancel := context.WithTimeout(relay.lifetime, relayTimeout)
	defer cancel()
	if !query.Has("site") {
		site, err := upstream.waitForPreferredSite(ctx)
		if err != nil {
			return api.EventPage{}, err
		}
		query.Set("site", site)
	}
	if waitTime, _ := exchange.ParseWaitTime(); waitTime == 0 || query.Get("cursor") != api.CursorNow {
		return api.EventPage{}, nil
	}
	page, err := connected.ReadEvents(ctx, client.EventQuery{Site: query.Get("site"), Cursor: api.CursorNow, Limit: 1})
	query.Set("cursor", page.NextCursor)
	return page, err
}

// watchCaller calls handleClose once the caller has closed socket, unless stop is called first. A node can tell that a
// call was abandoned only if the relay closes its own connection, and sends no further attempt.
func watchCaller(socket *rawio.Conn, handleClose func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(eventCallerPollInterval) {
			if socket.HasPeerClosed() {
				handleClose()
				return
			}
		}
	}()
	return stop
}
