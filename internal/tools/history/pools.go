package history

import (
	"maps"
	"math"
	"slices"
	"time"
)

const lastTick = Tick(math.MaxInt64)

// lifecycle is what the create and delete calls of a pool imply.
type lifecycle struct {
	// The limit at creation lies in [minLimit, maxLimit]. Both are 0 if nothing created the pool.
	minLimit, maxLimit int64
	// The pool exists in [createdBy, deleteSentAt), and does not from deletedBy on.
	createdBy, deleteSentAt, deletedBy Tick
	isForced                           bool
}

// Check runs the pool-level checks and returns the verdict on the whole history. Pools without an
// audit are not checked for leaks.
func (summary *Summary) Check(audits []Audit) *Verdict {
	checker := poolChecker{options: &summary.Options, verdict: &Verdict{AllowsLateExpiry: summary.Options.LateExpiry == 0}}
	checker.verdict.merge(&summary.Verdict)
	auditsByPool := map[uint32][]Audit{}
	for _, audit := range audits {
		summary.getPool(audit.Pool)
		auditsByPool[audit.Pool] = append(auditsByPool[audit.Pool], audit)
	}
	for _, index := range slices.Sorted(maps.Keys(summary.Pools)) {
		checker.index, checker.pool = index, summary.Pools[index]
		checker.pool.compact() // Merge only appends, so that its time does not grow with the square of the number of parts.
		checker.checkLifecycle()
		checker.checkExistence()
		checker.checkOversell()
		checker.checkRefusals()
		checker.checkSale()
		checker.checkStatuses()
		for _, audit := range auditsByPool[index] {
			checker.checkAudit(audit)
		}
	}
	return checker.verdict
}

type poolChecker struct {
	options *Options
	verdict *Verdict
	index   uint32
	pool    *PoolSummary
	lifecycle
}

func (checker *poolChecker) reportViolation(promise Promise, format string, arguments ...any) {
	checker.verdict.reportViolation(promise, "pool=%d: "+format, append([]any{checker.index}, arguments...)...)
}

// getMaxAllocatedIfOnTime returns the bound whose violation is a late expiry, unless MaxAllocated is violated too.
func (checker *poolChecker) getMaxAllocatedIfOnTime() Series {
	if checker.options.LateExpiry == 0 {
		return checker.pool.MaxAllocated
	}
	return checker.pool.MaxAllocatedIfOnTime
}

func (checker *poolChecker) checkLifecycle() {
	checker.lifecycle = lifecycle{createdBy: lastTick, deleteSentAt: lastTick, deletedBy: lastTick}
	var created *Call
	var possibleLimits []int64
	for index := range checker.pool.Lifecycle {
		call := &checker.pool.Lifecycle[index]
		switch {
		case call.isSaleCall(), call.Result.IsFinal() && call.Result != ResultOK:
		case call.Operation == OperationDelete:
			checker.deleteSentAt = min(checker.deleteSentAt, checker.options.roundDown(call.Start))
			checker.isForced = checker.isForced || call.Force
			if call.Result == ResultOK {
				checker.deletedBy = min(checker.deletedBy, checker.options.roundUp(call.End))
			}
		case call.Result != ResultOK:
			possibleLimits = append(possibleLimits, call.Quantity)
		case created != nil && created.Quantity != call.Quantity:
			checker.reportViolation(OneOutcome, "%v and %v both succeeded", created, call)
		default:
			created = call
			checker.createdBy = min(checker.createdBy, checker.options.roundUp(call.End))
		}
	}
	if created != nil {
		possibleLimits = []int64{created.Quantity}
	}
	if len(possibleLimits) > 0 {
		checker.minLimit, checker.maxLimit = slices.Min(possibleLimits), slices.Max(possibleLimits)
	}
}

// checkRefusedSaleCall checks that no attempt with the id of refused succeeds, and returns the start of the first.
func (checker *poolChecker) checkRefusedSaleCall(refused *Call) (firstStart time.Duration) {
	firstStart = refused.Start
	for _, call := range checker.pool.Lifecycle {
		if !call.isSaleCall() || call.ReleaseID != refused.ReleaseID {
			continue
		}
		if firstStart = min(firstStart, call.Start); call.Result == ResultOK {
			checker.reportViolation(OneOutcome, "%v succeeded, although %v", &call, refused)
		}
	}
	return firstStart
}

// checkExistence checks the responses that say whether the pool exists.
func (checker *poolChecker) checkExistence() {
	for _, call := range slices.Concat(checker.pool.Absences, checker.pool.Lifecycle) {
		start, end := checker.options.roundDown(call.Start), checker.options.roundUp(call.End)
		mayBeDeleted := end > checker.deleteSentAt
		if call.Result == ResultPoolNotFound && !mayBeDeleted && call.isSaleCall() {
			if firstStart := checker.checkRefusedSaleCall(&call); call.Replayed {
				start = checker.options.roundDown(firstStart)
			}
		}
		switch {
		case call.Result == ResultGrantNotFound && !mayBeDeleted,
			call.Result == ResultPoolNotFound && !mayBeDeleted && start >= checker.createdBy:
			checker.reportViolation(NothingLost, "%v after its acknowledgement", &call)
		case call.Result == ResultPoolDeleted && !mayBeDeleted,
			call.Result == ResultPoolExists && checker.createdBy != lastTick && call.Quantity == checker.maxLimit && !checker.mayHaveOtherOpening(&call):
			checker.reportViolation(NoUnexpectedStatus, "%v", &call)
		case call.Operation == OperationCreate && call.Result == ResultOK && start >= checker.deletedBy:
			checker.reportViolation(NothingLost, "%v after the pool was deleted", &call)
		}
	}
	if grant := checker.pool.LastGrant; grant != nil && checker.options.roundDown(grant.Start) >= checker.deletedBy {
		checker.reportViolation(NothingLost, "id=%d was first sent at %v, after the pool was deleted, and was granted", grant.ID, grant.Start)
	}
}

func (checker *poolChecker) checkOversell() {
	maxFree := checker.maxLimit
	for _, step := range subtractSeries(checker.pool.MaxAdjusted, checker.pool.MinAllocated) {
		if maxFree += step.Delta; maxFree < 0 {
			checker.reportViolation(NoOversell, "at %v, acknowledged grants exceed the limit by units=%d", checker.options.convertTick(step.Time), -maxFree)
			break
		}
	}
	if checker.deletedBy != lastTick && !checker.isForced {
		if allocated := checker.pool.MinAllocated.getValue(checker.deletedBy); allocated > 0 {
			checker.reportViolation(NoOversell, "deleted without force while allocated>=%d", allocated)
		}
	}
}

func (checker *poolChecker) checkRefusals() {
	if len(checker.pool.Refusals) == 0 {
		return
	}
	minFree := minimumScanner{unread: subtractSeries(checker.pool.MinAdjusted, checker.pool.MaxAllocated), value: checker.minLimit}
	minFreeIfOnTime := minimumScanner{unread: subtractSeries(checker.pool.MinAdjusted, checker.getMaxAllocatedIfOnTime()), value: checker.minLimit}
	var refusedUnits int64
	for _, refusal := range checker.pool.Refusals {
		free, freeIfOnTime := minFree.findMinimum(refusal.Start, refusal.End), minFreeIfOnTime.findMinimum(refusal.Start, refusal.End)
		// A deletion decreases the limit to 0, which makes any refusal true.
		if freeIfOnTime < refusal.Quantity || refusal.End > checker.deleteSentAt {
			continue
		}
		refusedUnits = max(refusedUnits, freeIfOnTime)
		start, end := checker.options.convertTick(refusal.Start), checker.options.convertTick(refusal.End)
		if free >= refusal.Quantity {
			checker.reportViolation(NoFalseSoldOut, "quantity=%d was refused while unallocated>=%d throughout [%v, %v)", refusal.Quantity, free, start, end)
		} else {
			checker.reportViolation(ExpiryOnTime, "quantity=%d was refused in [%v, %v), which is true only if a hold expired over %v late: unallocated>=%d with overdue holds, and >=%d without",
				refusal.Quantity, start, end, checker.options.LateExpiry, free, freeIfOnTime)
		}
	}
	checker.verdict.RefusedUnits += refusedUnits
}

func (checker *poolChecker) checkAudit(audit Audit) {
	if checker.deleteSentAt != lastTick {
		return
	}
	pool, time := checker.pool, Tick(audit.Time/checker.options.Resolution)+1
	minLimit, maxLimit := checker.minLimit+pool.MinAdjusted.getValue(time), checker.maxLimit+pool.MaxAdjusted.getValue(time)
	minAllocated, maxAllocated := pool.MinAllocated.getValue(time), pool.MaxAllocated.getValue(time)
	switch {
	case !audit.Complete:
		checker.verdict.IncompleteAuditCount++
	case !audit.Balanced || audit.InFlight != 0 || audit.Allocated+audit.Free != audit.Limit:
		checker.reportViolation(NoLeak, "audit=%+v is not settled and balanced", audit)
	case audit.Limit < minLimit || audit.Limit > maxLimit:
		checker.reportViolation(NoLeak, "audit has limit=%d, the history implies %d to %d", audit.Limit, minLimit, maxLimit)
	case audit.Allocated > maxAllocated:
		checker.reportViolation(NoLeak, "audit has allocated=%d, the history implies at most %d", audit.Allocated, maxAllocated)
	case audit.Allocated < minAllocated:
		checker.reportViolation(NothingLost, "audit has allocated=%d, the history implies at least %d", audit.Allocated, minAllocated)
	case audit.Allocated > checker.getMaxAllocatedIfOnTime().getValue(time):
		checker.reportViolation(ExpiryOnTime, "audit has allocated=%d, which includes a hold that is over %v late", audit.Allocated, checker.options.LateExpiry)
	}
}
