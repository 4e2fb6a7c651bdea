package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
)

// permanentRefusals hold for every copy of a write, whenever it runs.
var permanentRefusals = []*Error{ErrSoldOut, ErrCancelled, ErrExpired, ErrReleased, ErrReleaseExceedsGrant, ErrPoolExists, ErrPoolDeleted}

// maskRefusal converts the result of a write that has an earlier, undecided attempt. That attempt may have taken effect,
// or may wait in a paused node, so an error that means "nothing changed" becomes ErrUnavailable.
func maskRefusal(err error) error {
	problem, isProblem := errors.AsType[*Error](err)
	isUnknown := errors.Is(err, ErrUnavailable) || isProblem && isEndpointMisconfigured(err)
	if err == nil || isUnknown || isProblem && slices.ContainsFunc(permanentRefusals, func(refusal *Error) bool { return problem.Is(refusal) }) {
		return err
	}
	masked := makeUnavailableError("", "an earlier attempt may take or have taken effect, and its retry failed: %v", err)
	masked.maskedRefusal = problem
	return masked
}

// countSends increments sendCount whenever a request with the returned context gets a connection. net/http repeats
// some requests by itself, and a request that got no connection has reached no node.
func countSends(ctx context.Context, sendCount *int) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { *sendCount++ }})
}
