package httpapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Upstream sends the calls of one request to the cluster, with the caller's token. It is safe for concurrent use.
type Upstream interface {
	// CanSell reports whether the token has the role sell, or a higher one.
	CanSell() bool
	NewID(pool string) string
	// AdmitItem does not block. Unless it fails, the caller must call the sender once.
	AdmitItem(item Item) (ItemSender, error)
	// SendRequest returns a node's response of any status, or else an error. target is the path and query.
	SendRequest(ctx context.Context, method, target string, header http.Header, body []byte) (*http.Response, error)
	// ReleaseReference is called once, when the response has ended or its connection has failed.
	ReleaseReference()
}

// ItemSender returns a node's response of any status, or else an error.
type ItemSender func() (Result, error)

// Item is one call of the stream API.
type Item struct {
	// Operation is the label of escrowd_answers_total.
	Operation string
	GrantID   string
	Line      []byte
	// IsInBatch is false if the item occupies a connection by itself.
	IsInBatch bool
}

// Result is a node's response to an Item.
type Result struct {
	Status   int
	Replayed bool
	Body     []byte
}

// RelayError is an upstream's error that selects the caller's problem document. Every other error leaves the
// outcome unknown, and becomes 503 home_unreachable.
type RelayError struct{ Code, Reason, Detail string }

func (err *RelayError) Error() string { return err.Code + ": " + err.Detail }

// convertUpstreamError returns the result of a call that no node responded to.
func (relay *Relay) convertUpstreamError(err error) Result {
	kind, detail := refusals[protocol.CodeHomeUnreachable].problem, "the proxy got no response from a node: "+err.Error()
	if cause, isProblem := errors.AsType[*RelayError](err); isProblem {
		for _, candidate := range []*problem{problemInvalidRequest, problemUnauthorized, problemForbidden, problemOverloaded} {
			if cause.Code == candidate.code && cause.Reason == candidate.reason {
				kind, detail = candidate, cause.Detail
			}
		}
	}
	if kind == problemOverloaded {
		relay.shedCounts[shedRequestLimit].Add(1)
	}
	return Result{Status: kind.status, Body: kind.appendDocument(nil, detail)}
}

func (exchange *exchange) writeResult(result Result) {
	if result.Replayed {
		exchange.http.Response.Header.Set(replayedHeader, "true")
	}
	exchange.writeOutput(result.Status, append(exchange.output[:0], result.Body...))
}
