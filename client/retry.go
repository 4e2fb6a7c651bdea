package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/escrowd/escrowd/api"
)

const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// freeRetryCount retries of a call need no slot, so that a failover moves all of a node's calls at once.
	freeRetryCount = 2
)

// retry calls attempt, with the number of earlier attempts, until it gives a result for the caller. Nothing
// else in the client repeats a call. sendCount is the number of the attempt's copies that may have reached a node.
func (client *Client) retry(ctx context.Context, isRead bool, queue *retryQueue, attempt func(attemptCount int) (sendCount int, err error)) error {
	var lastErr error
	misconfiguredCount := 0 // Of consecutive attempts.
	hasSlot, isDecided, hasUndecidedCopy := false, false, false
	defer func() {
		if hasSlot {
			queue.releaseSlot(isDecided)
		} else if isDecided {
			queue.recordDecision()
		}
	}()
	for attemptCount := 0; ; attemptCount++ {
		if client.lifetime.Err() != nil {
			return ErrClosed
		}
		if err := ctx.Err(); err != nil {
			if lastErr == nil {
				return err
			}
			return &retryError{err, lastErr}
		}
		sendCount, err := attempt(attemptCount)
		isOverloaded := errors.Is(err, ErrOverloaded)
		if isOverloaded && (client.returnsOverload || !hasSlot && queue.shouldShed(ctx)) {
			return err
		}
		// Another node may work, but a misconfigured proxy or CA file must not block the caller until its deadline.
		if misconfiguredCount++; !isEndpointMisconfigured(err) {
			misconfiguredCount = 0
		}
		if shouldFailOver := misconfiguredCount > 0 && misconfiguredCount <= len(client.endpoints)+siteCandidateCount; !isRetryable(err) && !shouldFailOver {
			if isDecided = true; !isRead && (hasUndecidedCopy || sendCount > 1) {
				return maskRefusal(err)
			}
			return err
		}
		hasUndecidedCopy = hasUndecidedCopy || sendCount > 0
		if ctx.Err() == nil {
			lastErr = err
		}
		hadSlot := hasSlot
		if hadSlot {
			queue.releaseSlot(false)
		}
		needsSlot := isOverloaded || attemptCount >= freeRetryCount
		if !needsSlot || queue.waiterCount.Load() == 0 { // Otherwise the wait for a slot is the backoff.
			client.sleepUnlessEnded(ctx, drawBackoff(minBackoff, maxBackoff, attemptCount))
		}
		hasSlot = needsSlot && ctx.Err() == nil && queue.acquireSlot(ctx, hadSlot)
	}
}

// checkEnded returns the error with which retry would end before its first attempt.
func (client *Client) checkEnded(ctx context.Context) error {
	if client.lifetime.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// retryError formats its message only on demand, because an overloaded process ends most of its calls with one.
type retryError struct{ contextErr, lastErr error }

func (err *retryError) Error() string {
	return err.contextErr.Error() + "; the last attempt failed: " + err.lastErr.Error()
}

func (err *retryError) Unwrap() []error { return []error{err.contextErr, err.lastErr} }

// sleepUnlessEnded reports false if ctx ends or the client is closed first.
func (client *Client) sleepUnlessEnded(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
	case <-client.lifetime.Done():
	}
	return false
}

func doubleUpTo(minimum, maximum time.Duration, doublingCount int) time.Duration {
	return min(minimum<<min(doublingCount, 16), maximum)
}

// drawBackoff returns a random duration between half of the exponential backoff and all of it.
func drawBackoff(minimum, maximum time.Duration, failureCount int) time.Duration {
	backoff := doubleUpTo(minimum, maximum, failureCount)
	return backoff/2 + rand.N(backoff/2)
}

// hasEnded is true from the deadline of ctx on, even if its timer has not fired yet.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && time.Until(deadline) <= 0
}

func isRetryable(err error) bool {
	if err == nil {
		return false
	}
	if problem, ok := errors.AsType[*Error](err); ok {
		return problem.Status == http.StatusRequestTimeout ||
			problem.Status >= http.StatusInternalServerError && problem.Status != http.StatusHTTPVersionNotSupported && !isSplitError(problem)
	}
	return !isEndpointMisconfigured(err)
}

// isEndpointMisconfigured reports whether err says that the URL does not lead to a trusted node.
func isEndpointMisconfigured(err error) bool {
	if problem, isProblem := errors.AsType[*Error](err); isProblem {
		return problem.Is(ErrUnexpectedResponse) && !api.IsTokenRefusal(problem.Status)
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch)
}
