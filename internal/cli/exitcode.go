package cli

import (
	"context"
	"errors"
	"net/http"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

const (
	exitFailure = iota + 1
	exitRefused
	exitNotFound
	exitUnavailable
	exitDenied
	exitUnbalanced
	exitClosed
)

const exitCodeHelp = `Exit codes:
  0  success
  1  invalid arguments, or another failure
  2  refused for good, such as sold_out or id_conflict
  3  the pool or grant does not exist
  4  unavailable, incomplete or degraded; repeat with the same id
  5  the token is missing or lacks the role
  6  a complete audit does not balance
  7  the pool is closed; the same id can be granted once it opens`

var (
	errIncomplete = errors.New("the result is incomplete: some shards did not answer")
	errDegraded   = errors.New("the cluster is degraded")
	errNodeNeeded = errors.New("the cluster may still need it")
	errUnbalanced = errors.New("the audit does not balance")
)

// GetExitCode returns the process exit code for a command's error.
func GetExitCode(err error) int {
	problem, isProblem := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		return 0
	case errors.Is(err, errNothingVouched), errors.Is(err, disaster.ErrDeficit):
		return exitRefused
	case errors.Is(err, client.ErrPoolClosed):
		return exitClosed
	case errors.Is(err, errUnbalanced):
		return exitUnbalanced
	case errors.Is(err, errIncomplete), errors.Is(err, errDegraded), errors.Is(err, errNodeNeeded), errors.Is(err, disaster.ErrOutdatedNodes),
		errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	case !isProblem && (errors.Is(err, disaster.ErrBackupIncomplete) || errors.As(err, new(disaster.TimeoutError))):
		return exitUnavailable
	case !isProblem:
		return exitFailure
	}
	switch status := problem.Status; {
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return exitDenied
	case errors.Is(err, client.ErrPoolNotFound), errors.Is(err, client.ErrGrantNotFound):
		return exitNotFound
	case (status == http.StatusConflict || status == http.StatusUnprocessableEntity) && !errors.Is(err, client.ErrUnexpectedResponse):
		return exitRefused
	default:
		return exitFailure
	}
}
