package client

import (
	"errors"
	"fmt"
	"net/http"
)

// Error is a problem document from the server. Compare it with errors.Is and the values below.
type Error struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	// Reason is set if Code is "unavailable".
	Reason string `json:"reason,omitempty"`
	Detail string `json:"detail"`
	// PendingSites names the sites that have not yet applied a saved deletion, open, close, schedule or placement.
	PendingSites []string `json:"pending_sites,omitempty"`
	// Pool names the one of several pools that made a call fail, such as an item of a cart or a parent.
	Pool string `json:"pool,omitempty"`
	// Replayed is set if an earlier request saved this response.
	Replayed bool `json:"-"`
	// GrantVersion is the Grant.Version that caused a refusal with Status 409, such as ErrExpired.
	GrantVersion uint64 `json:"-"`
	// document is the body of an HTTP response.
	document string
	// maskedRefusal is the response that maskRefusal has replaced with this error.
	maskedRefusal *Error
}

// Final responses.
var (
	// ErrSoldOut means that the whole pool had too few units. It is the id's permanent outcome.
	ErrSoldOut = &Error{Code: "sold_out"}
	// ErrCancelled means that the id was cancelled before it was granted.
	ErrCancelled = &Error{Code: "cancelled"}
	// ErrExpired means that the hold expired before it was confirmed.
	ErrExpired = &Error{Code: "expired"}
	// ErrReleased means that the hold was released before it was confirmed, or the grant before its amendment.
	ErrReleased = &Error{Code: "released"}
	// ErrConfirmed means that Extend, CancelIfHeld or a conditional Amend found a confirmed grant.
	ErrConfirmed = &Error{Code: "confirmed"}
	// ErrHeld means that a conditional Amend found a hold.
	ErrHeld = &Error{Code: "held"}
	// ErrIDConflict means that the id was used with other parameters, perhaps in a pool that is now deleted.
	ErrIDConflict = &Error{Code: "id_conflict"}
	// ErrReleaseExceedsGrant means that the quantity is more than remains.
	ErrReleaseExceedsGrant = &Error{Code: "release_exceeds_grant"}
	// ErrGrantNotFound means that the id has no outcome yet, or that its pools were deleted. A write that gets it
	// closes an unused id, whose grant then gets ErrCancelled.
	ErrGrantNotFound = &Error{Code: "grant_not_found"}
	// ErrPoolNotFound means that the pool was never created, or was deleted.
	ErrPoolNotFound = &Error{Code: "pool_not_found"}
	// ErrPoolExists means that the pool was created with another limit, Parent or OpensAt.
	ErrPoolExists = &Error{Code: "pool_exists"}
	// ErrPoolDeleted means that the name belonged to a deleted pool.
	ErrPoolDeleted = &Error{Code: "pool_deleted"}
	// ErrPoolInUse means that the pool has allocated units, or children.
	ErrPoolInUse = &Error{Code: "pool_in_use"}
	// ErrInvalidRequest means that a parameter is invalid. It is saved only for an excessive raise of a limit,
	// and for a release from a pool that its grant lacks.
	ErrInvalidRequest = &Error{Code: "invalid_request"}
	// ErrUnauthorized means that the token is missing or unknown.
	ErrUnauthorized = &Error{Code: "unauthorized"}
	// ErrForbidden means that the token's role is too low, or that the call is outside its scope.
	ErrForbidden = &Error{Code: "forbidden"}
)

// ErrPoolClosed means that the pool is not on sale. It is not saved: the same id can be granted later, unless it is cancelled.
var ErrPoolClosed = &Error{Code: "pool_closed"}

// Errors that leave the outcome unknown.
var (
	// ErrUnavailable matches every 503. Except for ErrRightsUnreachable and ErrCopyUnreachable the client retries them,
	// and returns the last one together with the context's error. After an undecided attempt of a write, it
	// also replaces every refusal that the attempt could contradict, and then has the Reason "timeout".
	ErrUnavailable = &Error{Code: "unavailable"}
	// ErrRightsUnreachable means that the reachable shards have too few units, and the others may
	// have more. That lasts as long as a split does, so the caller decides whether to wait.
	ErrRightsUnreachable = &Error{Code: "unavailable", Reason: "rights_unreachable"}
	// ErrCopyUnreachable means that a write with DurabilityRemote is decided, but no other site has synced its result.
	// That lasts as long as a split does. A repeat with DurabilityLocal returns the result.
	ErrCopyUnreachable = &Error{Code: "unavailable", Reason: "copy_unreachable"}
	// ErrOverloaded means that a node refused the last attempt for lack of capacity. See Config.ReturnOverload.
	ErrOverloaded = &Error{Code: "unavailable", Reason: "overloaded"}
	// ErrUnexpectedResponse means that a response did not come from escrowd, such as a proxy's redirect,
	// sign-in page or error page. Redirects are never followed.
	ErrUnexpectedResponse = &Error{Code: "http_error"}
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("escrowd: the client is closed")
)

func (err *Error) Error() string {
	message := "escrowd: " + err.Code
	if err.Reason != "" {
		message += " (" + err.Reason + ")"
	}
	if err.Pool != "" {
		message += " in pool=" + err.Pool
	}
	if err.Detail != "" {
		message += ": " + err.Detail
	}
	return message
}

// Is matches a target with the same Code, and the same Reason if the target has one.
func (err *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && err.Code == other.Code && (other.Reason == "" || err.Reason == other.Reason)
}

// isSplitError reports whether err is the response of a healthy shard that cannot reach other sites.
func isSplitError(err error) bool {
	return errors.Is(err, ErrRightsUnreachable) || errors.Is(err, ErrCopyUnreachable)
}

func makeUnavailableError(reason, format string, arguments ...any) *Error {
	return &Error{Status: http.StatusServiceUnavailable, Code: ErrUnavailable.Code, Reason: reason, Detail: fmt.Sprintf(format, arguments...)}
}

func makeInvalidRequestError(format string, arguments ...any) error {
	return &Error{Status: http.StatusBadRequest, Code: ErrInvalidRequest.Code, Detail: fmt.Sprintf(format, arguments...)}
}
