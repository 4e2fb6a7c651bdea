package history

import (
	"cmp"
	"slices"
	"time"
)

// Summarizer runs the id-level checks and builds a Summary.
type Summarizer struct {
	summary *Summary
	// events is reused from grant to grant.
	events []event
}

// NewSummarizer returns a Summarizer of an empty history.
func NewSummarizer(options Options) *Summarizer {
	options.Resolution = max(options.Resolution, 1)
	return &Summarizer{summary: &Summary{Options: options, Pools: map[uint32]*PoolSummary{}}}
}

// Add checks calls and reorders them. All calls of one id must be in the same Add.
func (summarizer *Summarizer) Add(calls []Call) {
	summarizer.summary.Verdict.CallCount += int64(len(calls))
	for index := range calls {
		call := &calls[index]
		if !isResultAllowed(call) {
			summarizer.reportViolation(NoUnexpectedStatus, "%v", call)
		}
		switch {
		case call.isLifecycle():
			pool := summarizer.summary.getPool(call.Pool)
			pool.Lifecycle = append(pool.Lifecycle, *call)
		case call.Result == ResultPoolClosed:
			evidence := &summarizer.summary.getPool(call.Pool).Sale
			evidence.Closed = append(evidence.Closed, summarizer.summary.Options.makeInterval(call.Start, call.End))
		}
	}
	for idCalls := range groupByID(calls) {
		summarizer.checkID(idCalls)
	}
}

// Finish returns the summary of all added calls.
func (summarizer *Summarizer) Finish() *Summary {
	for _, pool := range summarizer.summary.Pools {
		if summarizer.summary.Options.ChecksStatuses { // Opposite steps of one tick are about to cancel.
			pool.PossibleReturns, pool.PossibleGrants = pool.MinAllocated.selectSteps(-1), pool.MaxAllocated.selectSteps(1)
		}
		pool.compact()
	}
	return summarizer.summary
}

func (summarizer *Summarizer) reportViolation(promise Promise, format string, arguments ...any) {
	summarizer.summary.Verdict.reportViolation(promise, format, arguments...)
}

// decision describes when and how an id was decided.
type decision struct {
	// claim is the first call of the request that decided the id.
	claim *Call
	// The decision lies in [start, end]. If no response revealed it, end is never.
	start, end time.Duration
}

func (summarizer *Summarizer) checkID(calls []Call) {
	summarizer.summary.Verdict.IDCount++
	outcome, decidedBy := summarizer.checkOutcome(calls)
	winner := summarizer.checkRequests(calls)
	// The candidates are the requests that may have decided the id.
	candidates := make([]*Call, 0, 1)
	isClosed := slices.ContainsFunc(calls, func(call Call) bool { return call.closesID() })
	for retries := range groupByRequest(calls) {
		if claim := &retries[0]; isClosed && claim.Operation == OperationGrant {
			continue
		} else if claim == winner || winner == nil && claim.isClaim() && mayTakeEffect(retries) {
			candidates = append(candidates, claim)
		}
	}
	if outcome == ResultNoResponse && len(candidates) > 0 {
		summarizer.summary.Verdict.UndecidedIDCount++
	}
	if outcome == ResultCancelled {
		if !slices.ContainsFunc(slices.Collect(groupByRequest(calls)), func(retries []Call) bool { return mayPreventGrant(retries, decidedBy) }) {
			summarizer.reportViolation(OneOutcome, "id=%d has outcome=cancelled at %v without a cancel call or a write that found no grant", calls[0].ID, decidedBy)
		}
		return
	}
	if outcome != ResultNoResponse && len(candidates) == 0 {
		summarizer.reportViolation(OneOutcome, "id=%d has outcome=%v, but no request can have decided it", calls[0].ID, outcome)
	}
	if len(candidates) > 1 {
		decidedBy = never // It is unknown which request the outcome belongs to.
	}
	for _, claim := range candidates {
		summarizer.addAbsences(calls, claim, outcome, decidedBy)
		summarizer.addDecision(calls, decision{claim, claim.Start, decidedBy}, outcome)
	}
}

func mayTakeEffect(retries []Call) bool {
	return slices.ContainsFunc(retries, func(call Call) bool { return !call.Result.IsFinal() }) &&
		!slices.ContainsFunc(retries, func(call Call) bool { return call.isRefusal() })
}

// checkOutcome returns the id's outcome and the time at which a response first revealed it.
func (summarizer *Summarizer) checkOutcome(calls []Call) (outcome Result, decidedBy time.Duration) {
	decidedBy = never
	for index := range calls {
		call := &calls[index]
		switch revealed := call.getOutcome(); {
		case revealed == ResultNoResponse:
		case outcome != ResultNoResponse && revealed != outcome:
			summarizer.reportViolation(OneOutcome, "%v reveals outcome=%v, another call outcome=%v", call, revealed, outcome)
		default:
			outcome, decidedBy = revealed, min(decidedBy, call.End)
		}
	}
	return outcome, decidedBy
}

// checkRequests checks the replays and conflicts of one id. It returns the first call of the request
// that is known to have decided the id, or nil.
func (summarizer *Summarizer) checkRequests(calls []Call) (winner *Call) {
	for retries := range groupByRequest(calls) {
		first := findFirstResponse(retries)
		summarizer.checkRetries(calls, retries, first)
		summarizer.addPoolAbsences(retries)
		switch {
		case first == nil || !first.isClaim() || first.Result == ResultCancelled:
		case winner != nil:
			summarizer.reportViolation(OneOutcome, "%v and %v both decided the id", winner, first)
		default:
			winner = &retries[0]
		}
	}
	return winner
}

// checkRetries compares the responses to one request with first, its first saved response or nil.
func (summarizer *Summarizer) checkRetries(idCalls, retries []Call, first *Call) {
	var bodyHash uint32
	for index := range retries {
		call := &retries[index]
		switch {
		case call.Result == ResultIDConflict && !hasConflictingCall(idCalls, call, getDecisionStart(retries, call)):
			summarizer.reportViolation(NoUnexpectedStatus, "%v, but the id has no other parameters", call)
		case first == nil:
		case call.isRefusal():
			summarizer.reportViolation(OneOutcome, "%v contradicts %v", call, first)
		case !call.hasSavedResponse():
		case call.Operation == OperationExtend && call.Result != first.Result,
			call.Released != first.Released || call.Remaining != first.Remaining || bodyHash != 0 && call.BodyHash != 0 && call.BodyHash != bodyHash:
			summarizer.reportViolation(OneOutcome, "%v has another body than an earlier response to the request", call)
		case call.Start > first.End && !call.Replayed && call.Operation != OperationAdjust && first.hasEffect():
			summarizer.reportViolation(NothingLost, "%v was executed again after %v", call, first)
		default:
			bodyHash = cmp.Or(bodyHash, call.BodyHash)
		}
	}
}

// addPoolAbsences records the times at which a claim's pool was reported as absent. A replay repeats what an earlier
// attempt found. So can a raise without being marked, because its origin saves the refusal before its home does.
func (summarizer *Summarizer) addPoolAbsences(retries []Call) {
	for _, call := range retries {
		if call.isClaim() && call.Result == ResultPoolNotFound {
			if call.Replayed || call.Operation == OperationAdjust && call.Quantity > 0 {
				call.Start = retries[0].Start
			}
			pool := summarizer.summary.getPool(call.Pool)
			pool.Absences = append(pool.Absences, call)
		}
	}
}

// hasEffect reports whether a saved response changed the state of its id.
func (call *Call) hasEffect() bool {
	return call.Result != ResultCancelled && (call.isClaim() || call.Operation == OperationExtend || call.Released > 0)
}

// getDecisionStart returns the earliest time at which the response to call, one of retries, can have been decided.
func getDecisionStart(retries []Call, call *Call) time.Duration {
	if call.Replayed {
		return retries[0].Start
	}
	return call.Start
}

// hasConflictingCall reports whether the id was sent with other parameters before call ended, in a
// call that was not rejected before firstStart.
func hasConflictingCall(idCalls []Call, call *Call, firstStart time.Duration) bool {
	return slices.ContainsFunc(idCalls, func(other Call) bool {
		isRelated := other.Operation == OperationAdjust ||
			call.isClaim() && (other.isClaim() || other.Operation == OperationCancel && call.Operation == OperationAdjust) ||
			(call.Operation == OperationRelease || call.Operation == OperationExtend) && other.Operation == call.Operation && other.ReleaseID == call.ReleaseID
		return isRelated && other.Start <= call.End && (!other.isRejected() || other.End >= firstStart) && compareRequests(&other, call) != 0
	})
}

// addAbsences records the not-found responses that only the absence of claim's pool can explain.
func (summarizer *Summarizer) addAbsences(calls []Call, claim *Call, outcome Result, decidedBy time.Duration) {
	for _, call := range calls {
		mustExist := claim.Operation == OperationGrant && (outcome == ResultOK || call.Operation == OperationRead)
		isNotFound := call.Result == ResultGrantNotFound || call.Result == ResultPoolNotFound && !call.isClaim()
		// A request that was decided has never been refused, so not even a pool that was created later explains that.
		isContradicted := call.Result == ResultPoolNotFound && decidedBy != never && compareRequests(&call, claim) == 0
		if isContradicted {
			call.Start = never
		}
		if isContradicted || mustExist && isNotFound && call.Start > decidedBy {
			pool := summarizer.summary.getPool(claim.Pool)
			pool.Absences = append(pool.Absences, call)
		}
	}
}

// addDecision adds the effects of a decision to its pool.
func (summarizer *Summarizer) addDecision(calls []Call, decided decision, outcome Result) {
	options, claim := &summarizer.summary.Options, decided.claim
	pool := summarizer.summary.getPool(claim.Pool)
	if decided.end < decided.start {
		summarizer.reportViolation(OneOutcome, "id=%d has outcome=%v at %v, before %v", claim.ID, outcome, decided.end, claim)
		return
	}
	isCertain := decided.end != never
	if isCertain && claim.Operation == OperationGrant {
		pool.Sale.Open = append(pool.Sale.Open, options.makeInterval(decided.start, decided.end))
	}
	switch {
	case outcome == ResultSoldOut && claim.Operation == OperationAdjust && claim.Quantity > 0 && isCertain:
		summarizer.reportViolation(NoUnexpectedStatus, "%v raises the limit and has outcome=sold_out", claim)
	case outcome == ResultSoldOut && isCertain:
		pool.Refusals = append(pool.Refusals, Refusal{options.roundDown(decided.start), options.roundUp(decided.end), max(claim.Quantity, -claim.Quantity)})
	case outcome == ResultSoldOut:
	case claim.Operation == OperationAdjust:
		possible, certain := &pool.MaxAdjusted, &pool.MinAdjusted
		if claim.Quantity < 0 {
			possible, certain = certain, possible
		}
		possible.addStep(options.roundDown(decided.start), claim.Quantity)
		if isCertain {
			certain.addStep(options.roundUp(decided.end), claim.Quantity)
		}
	default:
		summarizer.addGrant(pool, calls, decided)
	}
}
