package proxy

import (
	"errors"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// relayError is an upstream's error that selects the caller's problem document. Every other error leaves the
// outcome unknown, and becomes 503 home_unreachable.
type relayError struct{ Code, Reason, Detail string }

func (err *relayError) Error() string { return err.Code + ": " + err.Detail }

// convertUpstreamError returns the result of a call for which the upstream has no response to relay.
func (relay *relay) convertUpstreamError(err error) httpapi.Result {
	if cause, isProblem := errors.AsType[*relayError](err); isProblem {
		if cause.Reason == "timeout" { // The client has masked a node's refusal.
			return httpapi.MakeUndecidedResult(protocol.CodeTimeout, cause.Detail)
		}
		if result, isRejection := relay.MakeRejectionResult(cause.Code, cause.Reason, cause.Detail); isRejection {
			return result
		}
	}
	return httpapi.MakeUndecidedResult(protocol.CodeHomeUnreachable, "the proxy got no response from a node: "+err.Error())
}
