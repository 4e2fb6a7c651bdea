package httpapi

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/rawio"
)

const (
	// relayTimeout bounds the wait for a response's header, and for each part of its body. It allows for one
	// unresponsive node, followed by a call that waits for every site.
	relayTimeout = 10 * time.Second
	// relayExportTimeout replaces it in an export's body. That is silent for six rounds of 4 s if 1,000 shards time out.
	relayExportTimeout = 30 * time.Second
	relayChunkSize     = 16 << 10
	// callerPollInterval is less than a caller needs for a retry.
	callerPollInterval = time.Millisecond
)

var relayedResponseHeaders = []string{"Content-Type", "Retry-After", "WWW-Authenticate", replayedHeader}

// relayRequest sends the call to a node over HTTP, and copies the response.
func (relay *Relay) relayRequest(exchange *exchange, route *route, upstream Upstream) {
	if route.method == http.MethodDelete && relay.rejectAbandonedDeletion(exchange) {
		return
	}
	header := http.Header{}
	for _, name := range []string{"Accept", "Idempotency-Key"} {
		if value := exchange.http.Request.Header.Peek(name); len(value) > 0 {
			header.Set(name, string(value))
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(relayTimeout, cancel)
	if route.method == http.MethodDelete {
		defer watchCaller(getSocket(exchange.http.Conn()), cancel)()
	}
	// The transport may still read the request body after an early response.
	response, err := upstream.SendRequest(ctx, route.method, exchange.formatTarget(route), header, bytes.Clone(exchange.body.Bytes()))
	if err != nil {
		timer.Stop()
		exchange.writeResult(relay.convertUpstreamError(err))
		return
	}
	relay.copyResponse(exchange, response, timer)
	exchange.runAfterResponse(func() {
		timer.Stop()
		_ = response.Body.Close()
	})
}

// watchCaller calls handleClose once the caller has closed socket, unless stop is called first. A node can tell that a
// deletion was abandoned only if the relay closes its own connection, and sends no further attempt.
func watchCaller(socket *rawio.Conn, handleClose func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(callerPollInterval) {
			if socket.HasPeerClosed() {
				handleClose()
				return
			}
		}
	}()
	return stop
}

// formatTarget encodes the path again, because net/http would decode the slashes of one that has other raw bytes.
func (exchange *exchange) formatTarget(route *route) string {
	parameter, query := exchange.parameter, url.Values{}
	maps.Copy(query, exchange.query)
	// A balancer that decodes "show%2Faudit" would name the audit of "show".
	if alias, hasAlias := pathParameterAliases[route.parameterName]; hasAlias && (query.Has(alias) || strings.Contains(parameter, "/")) {
		query.Set(alias, parameter)
		parameter = protocol.NamePlaceholder
	}
	target := route.prefix + url.PathEscape(parameter) + route.suffix
	if len(query) > 0 {
		target += "?" + query.Encode()
	}
	return target
}

// copyResponse streams a large body, so a node's failure
// in the middle also ends the caller's connection without the final chunk.
func (relay *Relay) copyResponse(exchange *exchange, response *http.Response, timer *time.Timer) {
	if response.ContentLength >= 0 && response.ContentLength <= relayChunkSize {
		body, err := io.ReadAll(response.Body)
		if err != nil {
			exchange.writeResult(relay.convertUpstreamError(err))
			return
		}
		exchange.http.Response.SetBodyRaw(body)
	} else {
		timeout := relayTimeout
		if response.Header.Get("Content-Type") == contentTypeJSONLines {
			timeout = relayExportTimeout
		}
		exchange.writeLines(func(output []byte) ([]byte, error) {
			timer.Reset(timeout)
			defer timer.Stop()
			output = slices.Grow(output, relayChunkSize)[:relayChunkSize]
			count, err := response.Body.Read(output)
			return output[:count], err
		})
	}
	exchange.http.SetStatusCode(response.StatusCode)
	for _, name := range relayedResponseHeaders {
		if value := response.Header.Get(name); value != "" {
			exchange.http.Response.Header.Set(name, value)
		}
	}
}
