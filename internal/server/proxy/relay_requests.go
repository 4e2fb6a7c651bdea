package proxy

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

const (
	// relayTimeout bounds the wait for a response's header, and for each part of its body. It allows for one
	// unresponsive node, followed by a call that waits for every site.
	relayTimeout = 10 * time.Second
	// relayExportTimeout replaces it in an export's body. That is silent for six rounds of 4 s if 1,000 shards time out.
	relayExportTimeout = 30 * time.Second
	relayChunkSize     = 16 << 10
)

var relayedResponseHeaders = []string{"Content-Type", "Content-Encoding", "ETag", "Vary", "Retry-After", "WWW-Authenticate", httpapi.ReplayedHeader}

// relayRequest sends the call to a node over HTTP, and copies the response.
func (relay *relay) relayRequest(exchange *httpapi.Exchange, route *httpapi.Route, upstream *upstream) {
	ctx, cancel := context.WithCancel(context.Background())
	defer exchange.RunAfterResponse(cancel)
	waitTime, _ := exchange.ParseWaitTime() // The node rejects an invalid value.
	if waitTime > 0 {                       // A long poll must neither delay a shutdown nor outlast its caller.
		defer context.AfterFunc(relay.lifetime, cancel)()
		defer watchCaller(exchange.GetSocket(), cancel)()
	}
	header := http.Header{"Via": {"1.1 escrowd"}} // A node then allows for the length of the proxy's own headers.
	for _, name := range []string{"Accept", "Accept-Encoding", "If-None-Match", "Idempotency-Key"} {
		if value := exchange.GetRequestCtx().Request.Header.Peek(name); len(value) > 0 {
			header.Set(name, string(value))
		}
	}
	if route.Pattern == "/v1/pools/{pool}/grants" {
		header.Set(linestream.HeartbeatHeader, "true")
		header.Set("Accept-Encoding", "identity") // A balancer may compress, and heartbeats can be removed only from plain text.
	}
	timer := time.AfterFunc(relayTimeout+waitTime, cancel)
	// The transport may still read the request body after an early response.
	response, err := upstream.SendRequest(ctx, route.Method, exchange.FormatTarget(route), header, exchange.CloneBody())
	if err != nil {
		timer.Stop()
		exchange.WriteResult(relay.convertUpstreamError(err))
		return
	}
	relay.copyResponse(exchange, response, timer)
	if route.Pattern == "/v1/cluster" {
		exchange.GetRequestCtx().Response.Header.Set(linestream.SiteHeader, cmp.Or(upstream.findPreferredSite(), linestream.UnknownSite))
	}
	exchange.RunAfterResponse(func() {
		timer.Stop()
		_ = response.Body.Close()
	})
}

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
		timeout, isExport := relayTimeout, response.Header.Get("Content-Type") == httpapi.ContentTypeJSONLines
		if isExport {
			timeout = relayExportTimeout
		}
		removesHeartbeats := isExport && len(exchange.GetRequestCtx().Request.Header.Peek(linestream.HeartbeatHeader)) == 0
		exchange.WriteLines(func(output []byte) ([]byte, error) {
			timer.Reset(timeout)
			defer timer.Stop()
			output = slices.Grow(output, relayChunkSize)[:relayChunkSize]
			count, err := response.Body.Read(output)
			if output = output[:count]; removesHeartbeats {
				output = slices.DeleteFunc(output, func(value byte) bool { return value == linestream.HeartbeatByte })
			}
			return output, err
		})
	}
	exchange.GetRequestCtx().SetStatusCode(response.StatusCode)
	for _, name := range relayedResponseHeaders {
		if value := response.Header.Get(name); value != "" {
			exchange.GetRequestCtx().Response.Header.Set(name, value)
		}
	}
}
