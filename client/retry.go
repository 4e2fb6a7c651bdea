package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// retry calls attempt, with the number of earlier attempts, until it gives an answer for the caller.
func (client *Client) retry(ctx context.Context, method string, attempt func(attemptCount int) error) error {
	var lastErr error
	for attemptCount := 0; ; attemptCount++ {
		if client.lifetime.Err() != nil {
			return ErrClosed
		}
		if err := ctx.Err(); err != nil {
			if lastErr == nil {
				return err
			}
			return fmt.Errorf("%w; the last attempt failed: %w", err, lastErr)
		}
		err := attempt(attemptCount)
		problem, isProblem := errors.AsType[*Error](err)
		isRefused := isProblem && isTokenRefusal(problem.Status)
		if isRefused && attemptCount > 0 && method != http.MethodGet {
			return &Error{
				Status: http.StatusServiceUnavailable, Code: ErrUnavailable.Code,
				Detail: fmt.Sprintf("an earlier attempt may have taken effect, and its retry got code=%s: %s", problem.Code, problem.Detail),
			}
		}
		// Another node may work, but a misconfigured proxy must not block the caller until its deadline.
		shouldFailOver := errors.Is(err, ErrUnexpectedResponse) && !isRefused && attemptCount < len(client.router.endpoints)+siteCandidateCount
		if !isRetryable(err) && !shouldFailOver {
			return err
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		backoff := min(minBackoff<<min(attemptCount, 16), maxBackoff)
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
		case <-client.lifetime.Done():
		}
	}
}

// isTokenRefusal identifies the answers that say nothing about earlier attempts, because a node's tokens can
// change, and differ from other nodes' during a rotation.
func isTokenRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

func isRetryable(err error) bool {
	if err == nil {
		return false
	}
	if problem, ok := errors.AsType[*Error](err); ok {
		return problem.Status == http.StatusRequestTimeout ||
			problem.Status >= http.StatusInternalServerError && !problem.Is(ErrRightsUnreachable)
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch)
}
