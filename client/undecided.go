package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
)

// permanentRefusals hold for every copy of a write, whenever it runs. ErrPoolNotFound, ErrPoolDeleted and
// ErrGrantNotFound do not: a repeat can get them if an earlier copy took effect before its pool's deletion.
// ErrPoolClosed is not saved, so a delayed copy can be granted once the pool opens.
var permanentRefusals = []*Error{
	ErrSoldOut, ErrCancelled, ErrExpired, ErrReleased, ErrConfirmed, ErrHeld, ErrIDConflict, ErrReleaseExceedsGrant, ErrPoolExists, ErrPoolInUse,
}

// isPermanentRefusal reports whether problem proves that no copy of a write took or can take effect. ErrInvalidRequest
// does only if a shard has saved it, since an intermediary may have corrupted the retry.
func isPermanentRefusal(problem *Error) bool {
	return problem.Replayed && problem.Is(ErrInvalidRequest) || slices.ContainsFunc(permanentRefusals, func(refusal *Error) bool { return problem.Is(refusal) })
}

// maskRefusal converts the result of a write that has an earlier, undecided attempt. That attempt may have taken effect,
// or may wait in a paused node, so a refusal that it could contradict becomes ErrUnavailable.
func maskRefusal(err error) error {
	problem, isProblem := errors.AsType[*Error](err)
	isUnknown := errors.Is(err, ErrUnavailable) || isProblem && isEndpointMisconfigured(err)
	if err == nil || isUnknown || isProblem && isPermanentRefusal(problem) {
		return err
	}
	masked := makeUnavailableError("timeout", "an earlier attempt may take or have taken effect, and its retry failed: %v", err)
	masked.maskedRefusal = problem
	return masked
}

// countSends increments sendCount whenever a request with the returned context gets a connection. net/http repeats
// some requests by itself, and a request that got no connection has reached no node.
func countSends(ctx context.Context, sendCount *int) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { *sendCount++ }})
}
