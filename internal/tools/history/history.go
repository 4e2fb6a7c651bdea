// Package history checks a record of client calls against the promises of escrowd.
//
// It shares no code with the server and does no I/O. A check has two stages. A Summarizer checks
// each id on its own and reduces it to bounds on its pool's allocation over time. Summary.Check
// then compares those bounds with the pool's limit, refusals and final audit. Summaries of disjoint
// id sets merge, so no machine needs all calls.
//
// Every check is sound: it reports a violation only if no execution explains the record.
package history

import (
	"fmt"
	"time"
)

// Operation is the kind of a call.
type Operation uint8

// Operations. The comment lists the request fields of Call that each one uses.
const (
	OperationGrant    Operation = iota + 1 // ID, Pool, Quantity, TTL (0 for no hold)
	OperationRead                          // ID
	OperationConfirm                       // ID
	OperationRelease                       // ID, ReleaseID (0 is the implicit id), Quantity (0 for all)
	OperationCancel                        // ID, IfHeld
	OperationExtend                        // ID, ReleaseID (the id of the extension), TTL
	OperationAdjust                        // ID, Pool, Quantity (the signed delta)
	OperationCreate                        // Pool, Quantity (the limit), OpensAt (0 for none)
	OperationDelete                        // Pool, Force
	OperationOpen                          // Pool, ReleaseID (the id of the call)
	OperationClose                         // Pool, ReleaseID
	OperationSchedule                      // Pool, ReleaseID
)

var operationNames = []string{"", "grant", "read", "confirm", "release", "cancel", "extend", "adjust", "create", "delete", "open", "close", "schedule", "expire", "reserve"}

func (operation Operation) String() string { return operationNames[operation] }

// MarshalText implements encoding.TextMarshaler.
func (operation Operation) MarshalText() ([]byte, error) { return []byte(operation.String()), nil }

// Result is the response to a call.
type Result uint8

// Results. A call without a response, or with the result unavailable or closed, may take effect at any later time.
const (
	ResultNoResponse  Result = iota
	ResultUnavailable        // 503
	ResultPoolClosed         // 423
	ResultOK                 // 2xx
	ResultSoldOut
	ResultCancelled
	ResultExpired
	ResultReleased
	ResultConfirmed
	ResultIDConflict
	ResultReleaseExceedsGrant
	ResultLimitTooLarge
	ResultGrantNotFound
	ResultPoolNotFound
	ResultPoolExists
	ResultPoolDeleted
	ResultPoolInUse
	ResultUnexpected // Any other status, or a body that does not match the request.
)

var resultNames = []string{
	"unanswered", "unavailable", "pool_closed", "ok", "sold_out", "cancelled", "expired", "released", "confirmed", "id_conflict",
	"release_exceeds_grant", "limit_too_large", "grant_not_found", "pool_not_found", "pool_exists",
	"pool_deleted", "pool_in_use", "unexpected",
}

func (result Result) String() string { return resultNames[result] }

// MarshalText implements encoding.TextMarshaler.
func (result Result) MarshalText() ([]byte, error) { return []byte(result.String()), nil }

// IsFinal reports whether the result says what the call did.
func (result Result) IsFinal() bool { return result >= ResultOK && result != ResultUnexpected }

// ParseProblemCode returns the result for the code member of a problem document.
func ParseProblemCode(code string) Result {
	for index, name := range resultNames {
		if result := Result(index); name == code && result != ResultOK && result != ResultNoResponse {
			return result
		}
	}
	return ResultUnexpected
}

// State is the lifecycle stage that a read reports.
type State uint8

// States.
const (
	StateNone State = iota
	StateHeld
	StateConfirmed
	StateReleased
	StateExpired
)

// Call is one send and its response. It holds no pointer, so the garbage collector does not scan a
// history. The recorder maps request ids, release ids and pool names to numbers one to one.
type Call struct {
	ID uint64 `json:"id"`
	// Start is a time before the send. End is a time after the response, and is unused without one.
	Start    time.Duration `json:"start_ns"`
	End      time.Duration `json:"end_ns"`
	TTL      time.Duration `json:"ttl_ns,omitempty"`
	OpensAt  time.Duration `json:"opens_at_ns,omitempty"`
	Quantity int64         `json:"quantity,omitempty"`
	// Released is set by a successful release; Remaining by a successful release or read.
	Released  int64  `json:"released,omitempty"`
	Remaining int64  `json:"remaining,omitempty"`
	Pool      uint32 `json:"pool"`
	ReleaseID uint32 `json:"release_id,omitempty"`
	// BodyHash is a hash of the response's body, or 0 if the recorder has no access to the body.
	BodyHash uint32 `json:"body_hash,omitempty"`
	// Status is the HTTP status, if any. It appears in messages and is not checked.
	Status    uint16    `json:"status,omitempty"`
	Operation Operation `json:"operation"`
	Force     bool      `json:"force,omitempty"`
	IfHeld    bool      `json:"if_held,omitempty"`
	Result    Result    `json:"result"`
	// IsItem is set by SplitCart.
	IsItem bool `json:"is_item,omitempty"`
	// Replayed is the Idempotent-Replayed header. It is checked for grants, releases and extensions.
	Replayed bool `json:"replayed,omitempty"`
	// Outcome and State are set by a successful read. Outcome is ResultOK for "granted",
	// ResultSoldOut or ResultCancelled.
	Outcome Result `json:"outcome,omitempty"`
	State   State  `json:"state,omitempty"`
}

func (call *Call) String() string {
	text := fmt.Sprintf("%v(id=%d quantity=%d) in [%v, %v] -> %v", call.Operation, call.ID, call.Quantity, call.Start, call.End, call.Result)
	if call.Result == ResultUnexpected {
		text += fmt.Sprintf(" status=%d", call.Status)
	}
	return text
}

// Audit is a pool's audit, read while the pool was idle.
type Audit struct {
	Pool uint32
	// Time is when the audit was read.
	Time                             time.Duration
	Limit, Allocated, Free, InFlight int64
	Complete, Balanced               bool
}

// Options states what the checks may assume about clocks.
type Options struct {
	// ClockSkew is the largest error of a recorder's clock against true time. It is 0 if one clock
	// timed all calls. The calls of one id must be timed by one clock.
	ClockSkew time.Duration
	// Resolution is the unit to which pool-level times are rounded outward; 0 means 1 ns. A coarser
	// resolution makes a Summary smaller.
	Resolution time.Duration
	// EarlyExpiry is how long before the end of its TTL a hold may expire, owing to server clocks.
	EarlyExpiry time.Duration
	// OpeningError is how long before or after its opens_at a pool may open, for the same reason.
	OpeningError time.Duration
	// LateExpiry is how long after the end of its TTL an unconfirmed hold may keep its units. Only
	// ExpiryOnTime depends on it, and is not checked if it is 0, as it must be under faults.
	LateExpiry time.Duration
	// ChecksStatuses keeps what the check of a Status needs, which makes a Summary larger.
	ChecksStatuses bool
}

// Check runs both stages on a complete history. It reorders calls.
func Check(calls []Call, audits []Audit, options Options) *Verdict {
	summarizer := NewSummarizer(options)
	summarizer.Add(calls)
	return summarizer.Finish().Check(audits)
}
