package ledger

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// maxSearchSteps, and searchStepsPerCall for each call, bound the search for one id's history under each searchOrder.
const (
	maxSearchSteps     = 100_000
	searchStepsPerCall = 16
)

// searchOrder says how far a history may differ from the order of the lines.
type searchOrder uint8

const (
	orderOfAllLines          searchOrder = iota // An unanswered call precedes only the acknowledged calls of later lines.
	orderOfAcknowledgedLines                    // Its line may be that of a late retry.
	orderOfResponses                            // Responses may have overtaken each other.
)

// historyStep is a call of a history. response is that of an unanswered release.
type historyStep struct {
	index    int
	response *protocol.Response
}

// searchState identifies the used calls and the remaining units.
type searchState struct {
	callsHash uint64
	units     int64
}

// historySearch looks for an order of the acknowledged calls, among some unanswered ones, that yields every response.
type historySearch struct {
	calls []protocol.ImportedCall
	// acknowledged and unanswered hold indexes of calls.
	acknowledged, unanswered []int

	// history is the first one found, and result the grant after it.
	history []historyStep
	result  *orderModel
	// ambiguousIndex is that of an unanswered addition which only one of two equally good histories has, or -1.
	ambiguousIndex int

	order          searchOrder
	steps          []historyStep
	isUsed         []bool
	isVisited      map[searchState]bool
	remainingSteps int
}

// findHistory prefers the order of the lines, and then the fewest unanswered additions.
func (search *historySearch) findHistory(start orderModel) bool {
	search.isUsed, search.ambiguousIndex = make([]bool, len(search.calls)), -1
	maxAdditionCount := len(slices.DeleteFunc(slices.Clone(search.unanswered), func(index int) bool { return !search.isAddition(index) }))
	for search.order = orderOfAllLines; search.order <= orderOfResponses; search.order++ {
		search.remainingSteps = maxSearchSteps + searchStepsPerCall*len(search.calls)
		for additionCount := 0; additionCount <= maxAdditionCount && search.remainingSteps > 0; additionCount++ {
			search.isVisited = map[searchState]bool{}
			if search.extendHistory(start, 0, search.acknowledged, additionCount); search.result != nil {
				return true
			}
		}
	}
	return false
}

func (search *historySearch) isAddition(index int) bool {
	request := &search.calls[index].Request
	return request.Operation == protocol.OperationAmend && hasAddition(request)
}

// extendHistory uses up to additionCount more unanswered additions. pending includes all unused acknowledged calls.
func (search *historySearch) extendHistory(model orderModel, callsHash uint64, pending []int, additionCount int) {
	for len(pending) > 0 && search.isUsed[pending[0]] {
		pending = pending[1:]
	}
	state := searchState{callsHash, model.sumRemaining()}
	if search.isVisited[state] {
		return
	}
	if search.isVisited[state] = true; len(pending) == 0 {
		search.saveHistory(model)
		return
	}
	candidateLists := [][]int{pending[:1], search.unanswered}
	if search.order == orderOfResponses {
		candidateLists[0] = pending
	}
	for _, candidates := range candidateLists {
		for _, index := range candidates {
			if search.remainingSteps--; search.remainingSteps < 0 {
				return
			}
			if !search.isUsed[index] && (search.order > orderOfAllLines || search.calls[index].LineNumber <= search.calls[pending[0]].LineNumber) {
				search.tryCall(model, callsHash, index, pending, additionCount)
			}
		}
	}
}

func (search *historySearch) tryCall(model orderModel, callsHash uint64, index int, pending []int, additionCount int) {
	call, step := &search.calls[index], historyStep{index: index}
	next, response, isPossible := model.executeRequest(&call.Request)
	switch {
	case !call.IsUncertain():
		isPossible = isPossible && next.matchesResponse(call, &response)
	case search.isAddition(index):
		additionCount--
	case call.Request.Operation == protocol.OperationRelease:
		step.response, isPossible = &response, isPossible && response.Released > 0
	}
	if isPossible && additionCount >= 0 {
		search.isUsed[index], search.steps = true, append(search.steps, step)
		search.extendHistory(next, callsHash^xxhash.Sum64String(strconv.Itoa(index)), pending, additionCount)
		search.isUsed[index], search.steps = false, search.steps[:len(search.steps)-1]
	}
}

// saveHistory ends the search unless another history could add other units.
func (search *historySearch) saveHistory(result orderModel) {
	addedIndex := slices.IndexFunc(search.steps, func(step historyStep) bool {
		return search.calls[step.index].IsUncertain() && search.isAddition(step.index) &&
			!slices.ContainsFunc(search.history, func(known historyStep) bool { return known.index == step.index })
	})
	switch {
	case search.result == nil:
		if search.history, search.result = slices.Clone(search.steps), &result; addedIndex < 0 {
			search.remainingSteps = 0
		}
	case addedIndex >= 0 && !result.hasSameQuantities(*search.result):
		search.ambiguousIndex, search.remainingSteps = search.steps[addedIndex].index, 0
	}
}
