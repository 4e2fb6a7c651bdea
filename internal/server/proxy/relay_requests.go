package proxy

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

<<<<<<< HEAD:internal/server/httpapi/relay_requests.go
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/rawio"
||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/server/httpapi/relay_requests.go
	"github.com/escrowd/escrowd/internal/cluster/protocol"
=======
	"github.com/escrowd/escrowd/internal/server/httpapi"
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/server/proxy/relay_requests.go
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

var relayedResponseHeaders = []string{"Content-Type", "Retry-After", "WWW-Authenticate", httpapi.ReplayedHeader}

// relayRequest sends the call to a node over HTTP, and copies the response.
<<<<<<< HEAD:internal/server/httpapi/relay_requests.go
func (relay *Relay) relayRequest(exchange *exchange, route *route, upstream Upstream) {
	if route.method == http.MethodDelete && relay.rejectAbandonedDeletion(exchange) {
		return
	}
||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/server/httpapi/relay_requests.go
func (relay *Relay) relayRequest(exchange *exchange, route *route, upstream Upstream) {
=======
func (relay *relay) relayRequest(exchange *httpapi.Exchange, route *httpapi.Route, upstream *upstream) {
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/server/proxy/relay_requests.go
	header := http.Header{}
	for _, name := range []string{"Accept", "Idempotency-Key"} {
		if value := exchange.GetRequestCtx().Request.Header.Peek(name); len(value) > 0 {
			header.Set(name, string(value))
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
<<<<<<< HEAD:internal/server/httpapi/relay_requests.go
	timer := time.AfterFunc(relayTimeout, cancel)
	if route.method == http.MethodDelete {
		defer watchCaller(getSocket(exchange.http.Conn()), cancel)()
||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/server/httpapi/relay_requests.go
	timer := time.AfterFunc(relayTimeout, cancel)
=======
	waitTime, _ := exchange.ParseWaitTime() // The node rejects an invalid value.
	timer := time.AfterFunc(relayTimeout+waitTime, cancel)
	if waitTime > 0 { // A long poll must not delay a shutdown.
		defer context.AfterFunc(relay.lifetime, cancel)()
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/server/proxy/relay_requests.go
	}
	// The transport may still read the request body after an early response.
	response, err := upstream.SendRequest(ctx, route.Method, exchange.FormatTarget(route), header, exchange.CloneBody())
	if err != nil {
		timer.Stop()
		exchange.WriteResult(relay.convertUpstreamError(err))
		return
	}
	relay.copyResponse(exchange, response, timer)
	exchange.RunAfterResponse(func() {
		timer.Stop()
		_ = response.Body.Close()
	})
}

<<<<<<< HEAD:internal/server/httpapi/relay_requests.go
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

||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/server/httpapi/relay_requests.go
// formatTarget encodes the path again, because net/http would decode the slashes of one that has other raw bytes.
func (exchange *exchange) formatTarget(route *route) string {
	parameter := exchange.parameter
	if exchange.query.Has(pathParameterAliases[route.parameterName]) {
		parameter = protocol.NamePlaceholder
	}
	target := route.prefix + url.PathEscape(parameter) + route.suffix
	if len(exchange.query) > 0 {
		target += "?" + exchange.query.Encode()
	}
	return target
}

=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/server/proxy/relay_requests.go
// copyResponse streams a large body, so a node's failure
// in the middle also ends the caller's connection without the final chunk.
func (relay *relay) copyResponse(exchange *httpapi.Exchange, response *http.Response, timer *time.Timer) {
	if response.ContentLength >= 0 && response.ContentLength <= relayChunkSize {
		body, err := io.ReadAll(response.Body)
		if err != nil {
			exchange.WriteResult(relay.convertUpstreamError(err))
			return
		}
		exchange.GetRequestCtx().Response.SetBodyRaw(body)
	} else {
<<<<<<< HEAD:internal/server/httpapi/relay_requests.go
		timeout := relayTimeout
		if response.Header.Get("Content-Type") == contentTypeJSONLines {
			timeout = relayExportTimeout
		}
		exchange.writeLines(func(output []byte) ([]byte, error) {
			timer.Reset(timeout)
||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/server/httpapi/relay_requests.go
		exchange.writeLines(func(output []byte) ([]byte, error) {
			timer.Reset(relayTimeout)
=======
		exchange.WriteLines(func(output []byte) ([]byte, error) {
			timer.Reset(relayTimeout)
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/server/proxy/relay_requests.go
			defer timer.Stop()
			output = slices.Grow(output, relayChunkSize)[:relayChunkSize]
			count, err := response.Body.Read(output)
			return output[:count], err
		})
	}
	exchange.GetRequestCtx().SetStatusCode(response.StatusCode)
	for _, name := range relayedResponseHeaders {
		if value := response.Header.Get(name); value != "" {
			exchange.GetRequestCtx().Response.Header.Set(name, value)
		}
	}
}
