package check

import (
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// maxStepCount is the width of historyNode.appliedSteps. A tour order has about 20 steps.
const maxStepCount = 64

// orderHistory is what the record says about one id of the tour.
type orderHistory struct {
	calls callList
	grant record.Request
	steps []orderStep
	// phases holds each state of each sequence of the steps that explains all responses.
	phases []orderPhase
}

// orderPhase is a state, and the interval in which the order can have been in it.
type orderPhase struct {
	orderState
	start, end record.Time
}

type historyNode struct {
	orderState
	appliedSteps uint64
}

func (checker *checker) listSteps(calls callList) (steps []orderStep) {
	var lastRead *call
	for _, current := range calls {
		if !current.Operation.IsRead() {
			if attempts := checker.writes[current.Request]; current == attempts[0] && attempts.getFirstStart(current.Operation) != never {
				step := orderStep{current.Request, attempts.getFirstStart(current.Operation), never, attempts.findFirst((*call).isSaved)}
				if step.final != nil {
					step.end = step.final.End
				}
				steps = append(steps, step)
			}
			continue
		}
		// Polls of a hold have no bound, and concurrent export lines would multiply the sequences.
		isRepeatedPoll := lastRead != nil && lastRead.body == current.body && current.body.State == "held" && len(steps) > maxStepCount/2
		if current.IsDecided() && current.Driver != "export" && !isRepeatedPoll {
			steps, lastRead = append(steps, orderStep{current.Request, current.Start, current.End, current}), current
		}
	}
	return steps
}

// findPhases searches for the sequences of the steps and the expiry that respect their real-time order.
func (order *orderHistory) findPhases() {
	isValid := map[historyNode]bool{}
	var visitNode func(node historyNode) bool
	visitNode = func(node historyNode) bool {
		if result, isKnown := isValid[node]; isKnown {
			return result
		}
		phase := order.makePhase(node)
		if phase.start > phase.end {
			return false
		}
		result := phase.end == never
		if node.state == "held" && visitNode(historyNode{node.removeAllUnits("expired"), node.appliedSteps}) {
			result = true
		}
		for index, step := range order.steps {
			if node.appliedSteps&(1<<index) != 0 || step.start > phase.end {
				continue
			}
			for _, next := range node.listSuccessors(step) {
				result = visitNode(historyNode{next, node.appliedSteps | 1<<index}) || result
			}
		}
		if isValid[node] = result; result {
			order.phases = append(order.phases, phase)
		}
		return result
	}
	visitNode(historyNode{})
}

func (order *orderHistory) makePhase(node historyNode) orderPhase {
	phase := orderPhase{orderState: node.orderState, end: never}
	if node.state == "expired" {
		phase.start = node.expiresAt
	}
	for index, step := range order.steps {
		if node.appliedSteps&(1<<index) != 0 {
			phase.start = max(phase.start, step.start)
		} else {
			phase.end = min(phase.end, step.end)
		}
	}
	return phase
}

// listStates returns the states that the order can have had at an instant from start to end.
func (order *orderHistory) listStates(start, end record.Time) (states []orderState) {
	for _, phase := range order.phases {
		if phase.start <= end && start <= phase.end {
			states = append(states, phase.orderState)
		}
	}
	return states
}

// computeBounds bounds a function of the order's state over time.
func (order *orderHistory) computeBounds(getUnits func(orderState) int64) bounds {
	var instants []record.Time
	for _, phase := range order.phases {
		instants = append(instants, phase.start, min(phase.end, never-1)+1)
	}
	sampleExtreme := func(selectExtreme func([]int64) int64) series {
		return sampleSeries(instants, func(instant record.Time) int64 {
			var values []int64
			for _, state := range order.listStates(instant, instant) {
				values = append(values, getUnits(state))
			}
			return selectExtreme(values)
		})
	}
	return bounds{sampleExtreme(slices.Min), sampleExtreme(slices.Max)}
}

// checkOrderHistory checks that the order's calls are linearizable, which makes each amendment all or nothing, and applied once.
func (checker *checker) checkOrderHistory(id string, order *orderHistory) {
	if order.steps = checker.listSteps(order.calls); len(order.steps) <= maxStepCount {
		order.findPhases()
	}
	if len(order.phases) == 0 {
		var finals callList
		for _, step := range order.steps {
			finals = append(finals, step.final)
		}
		checker.addViolation(OrderHistory, "no sequence of step_count=%d calls explains id=%s: %v", len(finals), id, finals)
		return
	}
	if order.calls.findOutcome("granted") != nil {
		checker.report.GrantedCount++
	}
	for _, call := range order.calls {
		states := order.listStates(call.Start, call.End)
		isCurrent := slices.ContainsFunc(states, func(state orderState) bool { return state.state == call.GrantState })
		isRequired := call.IsReplayed && call.IsSuccess() && call.Operation != record.Release && call.Operation != record.Cancel
		if (isRequired || call.GrantState != "") && !isCurrent && !checker.hasLosableState(call, order.calls) {
			checker.addViolation(ReplayState, "grant_state=%q was not current: %v", call.GrantState, call)
		}
	}
}
