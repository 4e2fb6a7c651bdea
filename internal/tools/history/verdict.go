package history

import (
	"errors"
	"fmt"
	"strings"
)

// Promise names one check.
type Promise string

// Promises.
const (
	NoOversell         Promise = "no oversell"
	OneOutcome         Promise = "one outcome per id"
	NothingLost        Promise = "nothing acknowledged lost"
	NoLeak             Promise = "no leaked unit"
	ReleaseOnce        Promise = "releases return units once"
	NoFalseSoldOut     Promise = "no false sold_out"
	ExpiryOnTime       Promise = "holds expire on time"
	SoldOnlyWhileOpen  Promise = "on sale exactly while open"
	NoStaleStatus      Promise = "no stale complete status"
	NoUnexpectedStatus Promise = "no unexpected status"
)

// Promises lists every check in report order.
var Promises = []Promise{NoOversell, OneOutcome, NothingLost, NoLeak, ReleaseOnce, NoFalseSoldOut, ExpiryOnTime, SoldOnlyWhileOpen, NoStaleStatus, NoUnexpectedStatus}

const maxExamplesPerPromise = 5

// Verdict is the result of a check.
type Verdict struct {
	CallCount int64 `json:"calls"`
	IDCount   int64 `json:"ids"`
	// UndecidedIDCount counts ids whose outcome no response revealed. They weaken the checks.
	UndecidedIDCount int64 `json:"undecided_ids"`
	// UnverifiedIDCount counts ids that the recorder failed to read back after the run. The recorder sets it.
	UnverifiedIDCount int64 `json:"unverified_ids"`
	// RefusedUnits sums, over pools, the most units that were free or overdue throughout a sold_out.
	RefusedUnits int64 `json:"refused_units"`
	// IncompleteAuditCount counts audits that omit a shard. They show neither a leak nor its absence.
	IncompleteAuditCount int64 `json:"incomplete_audits"`
	// AllowsLateExpiry is set if ExpiryOnTime was not checked.
	AllowsLateExpiry bool `json:"allows_late_expiry"`
	// Violations has an entry for each broken promise.
	Violations map[Promise]Violations `json:"violations"`
}

// Violations counts the violations of one promise and describes the first few.
type Violations struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// GetError returns an error that describes the violations and incomplete checks, or nil if there are none.
func (verdict *Verdict) GetError() error {
	var lines []string
	for _, promise := range Promises {
		if violations, found := verdict.Violations[promise]; found {
			lines = append(lines, fmt.Sprintf("%s: count=%d: %s", promise, violations.Count, strings.Join(violations.Examples, "; ")))
		}
	}
	var err error
	if lines != nil {
		err = fmt.Errorf("history violates %s", strings.Join(lines, "\n"))
	}
	if count := verdict.IncompleteAuditCount; count > 0 {
		err = errors.Join(err, fmt.Errorf("the check is incomplete: the audits of pool_count=%d pools did not reach every shard", count))
	}
	if count := verdict.UnverifiedIDCount; count > 0 {
		err = errors.Join(err, fmt.Errorf("the check is incomplete: id_count=%d ids were not read back", count))
	}
	return err
}

// ListMissingEvidence describes the ids and pools in which a violation of promise would have gone undetected.
func (verdict *Verdict) ListMissingEvidence(promise Promise) (descriptions []string) {
	// These compare a response with a later one. The checks of pools need only the outcome of each id.
	needsReadBack := promise == OneOutcome || promise == NothingLost || promise == ReleaseOnce
	if count := verdict.UnverifiedIDCount; count > 0 && (needsReadBack || verdict.UndecidedIDCount > 0 && promise != NoUnexpectedStatus) {
		descriptions = append(descriptions, fmt.Sprintf("%d ids, which were not read back", count))
	}
	if count := verdict.IncompleteAuditCount; count > 0 && (promise == NoLeak || promise == NothingLost) {
		descriptions = append(descriptions, fmt.Sprintf("%d pools, whose audits did not reach every shard", count))
	}
	return descriptions
}

func (verdict *Verdict) reportViolation(promise Promise, format string, arguments ...any) {
	verdict.addViolations(promise, Violations{Count: 1, Examples: []string{fmt.Sprintf(format, arguments...)}})
}

func (verdict *Verdict) addViolations(promise Promise, added Violations) {
	if verdict.Violations == nil {
		verdict.Violations = map[Promise]Violations{}
	}
	violations := verdict.Violations[promise]
	violations.Count += added.Count
	exampleCount := min(len(added.Examples), maxExamplesPerPromise-len(violations.Examples))
	violations.Examples = append(violations.Examples, added.Examples[:exampleCount]...)
	verdict.Violations[promise] = violations
}

func (verdict *Verdict) merge(other *Verdict) {
	verdict.CallCount += other.CallCount
	verdict.IDCount += other.IDCount
	verdict.UndecidedIDCount += other.UndecidedIDCount
	for promise, violations := range other.Violations {
		verdict.addViolations(promise, violations)
	}
}
