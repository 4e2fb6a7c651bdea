package history

import (
	"testing"
	"time"
)

func TestSaleCheck(t *testing.T) {
	makeSaleCall := func(operation Operation, id uint32, start time.Duration, result Result) Call {
		return Call{Operation: operation, ReleaseID: id, Start: start, End: start + 5, Result: result}
	}
	makeAttempt := func(start time.Duration, result Result) Call { return makeGrant(1, 10, start, start+5, result) }
	closed, opened := makeSaleCall(OperationClose, 1, 10, ResultOK), makeSaleCall(OperationOpen, 2, 30, ResultOK)
	for name, testCase := range map[string]struct {
		opensAt     time.Duration
		calls       []Call
		isViolation bool
	}{
		"sale before opens_at":            {100, []Call{makeAttempt(90, ResultOK)}, true},
		"sold_out before opens_at":        {100, []Call{makeGrant(1, 11, 90, 95, ResultSoldOut)}, true},
		"sale that spans opens_at":        {100, []Call{makeAttempt(97, ResultOK)}, false},
		"423 after opens_at":              {100, []Call{makeAttempt(105, ResultPoolClosed)}, true},
		"423 and then a sale of its id":   {100, []Call{makeAttempt(90, ResultPoolClosed), makeAttempt(105, ResultOK)}, false},
		"sale after an early open":        {100, []Call{opened, makeAttempt(40, ResultOK)}, false},
		"423 without a cause":             {0, []Call{makeAttempt(20, ResultPoolClosed)}, true},
		"sale after a close":              {0, []Call{closed, makeAttempt(20, ResultOK), opened}, true},
		"sale during a close":             {0, []Call{closed, makeAttempt(14, ResultOK)}, false},
		"sale after a close that got 503": {0, []Call{makeSaleCall(OperationClose, 1, 10, ResultUnavailable), makeAttempt(20, ResultOK)}, false},
		"sale after concurrent calls":     {0, []Call{makeSaleCall(OperationOpen, 2, 8, ResultOK), closed, makeAttempt(20, ResultOK)}, false},
		"repeat that undoes an open":      {0, []Call{closed, opened, makeSaleCall(OperationClose, 1, 50, ResultOK), makeAttempt(60, ResultPoolClosed)}, true},
		"sale after a repeated close":     {0, []Call{closed, opened, makeSaleCall(OperationClose, 1, 50, ResultOK), makeAttempt(60, ResultOK)}, false},
	} {
		creation := createCall
		creation.OpensAt = testCase.opensAt
		verdict := Check(append(testCase.calls, creation), nil, Options{})
		if _, found := verdict.Violations[SoldOnlyWhileOpen]; found != testCase.isViolation || !found && verdict.GetError() != nil {
			t.Errorf("%s: got err=%v, expected isViolation=%t", name, verdict.GetError(), testCase.isViolation)
		}
	}
}

func TestCreationConflictsOnlyWithAnotherOpening(t *testing.T) {
	for opensAt, isAllowed := range map[time.Duration]bool{0: false, 100: false, 200: true} {
		creation, repeat := createCall, makeCall(OperationCreate, 0, 10, 5, ResultPoolExists)
		creation.OpensAt, repeat.OpensAt = 100, opensAt
		if err := Check([]Call{creation, repeat}, nil, Options{}).GetError(); (err == nil) != isAllowed {
			t.Errorf("opensAt=%v: got err=%v", opensAt, err)
		}
	}
}
