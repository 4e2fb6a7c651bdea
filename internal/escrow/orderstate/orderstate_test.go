package orderstate

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func makeState(version uint64, state protocol.State, remaining, expiresAtMillis int64) *protocol.OrderState {
	return &protocol.OrderState{
		Version: version, Outcome: protocol.OutcomeGranted, State: state, ExpiresAtMillis: expiresAtMillis, Items: []protocol.Item{{Pool: "show", Quantity: 4, Remaining: remaining}},
	}
}

func TestShouldReplace(t *testing.T) {
	const held, confirmed, released, expired = protocol.StateHeld, protocol.StateConfirmed, protocol.StateReleased, protocol.StateExpired
	const keeps, replaces, needsForce = "keeps", "replaces", "needs replace"
	soldOut := &protocol.OrderState{Version: 1, Outcome: protocol.OutcomeSoldOut}
	for name, testCase := range map[string]struct {
		saved, listed *protocol.OrderState
		expected      string
	}{
		"higher version":                     {makeState(1, held, 4, 10), makeState(2, confirmed, 4, 0), replaces},
		"higher version, same content":       {makeState(1, held, 4, 10), makeState(2, held, 4, 10), replaces},
		"lower version":                      {makeState(3, confirmed, 3, 0), makeState(2, confirmed, 4, 0), keeps},
		"same version and content":           {makeState(2, confirmed, 3, 10), makeState(2, confirmed, 3, 0), keeps},
		"same version, other content":        {makeState(2, confirmed, 3, 0), makeState(2, confirmed, 2, 0), needsForce},
		"same version, other expiry":         {makeState(2, held, 4, 20), makeState(2, held, 4, 10), needsForce},
		"lower version of another history":   {makeState(3, held, 4, 30), makeState(2, confirmed, 4, 0), needsForce},
		"lower version with fewer units":     {makeState(3, confirmed, 3, 0), makeState(2, confirmed, 1, 0), needsForce},
		"confirm before a rollback":          {makeState(2, expired, 0, 10), makeState(2, confirmed, 4, 0), replaces},
		"extension before a rollback":        {makeState(3, expired, 0, 10), makeState(2, held, 4, 20), replaces},
		"partial release before a rollback":  {makeState(2, expired, 0, 10), makeState(2, held, 3, 10), keeps},
		"hold that has since expired":        {makeState(2, expired, 0, 10), makeState(1, held, 4, 10), keeps},
		"first change of an earlier release": {makeState(0, confirmed, 4, 0), makeState(2, released, 0, 0), replaces},
		"decision of an earlier release":     {makeState(0, confirmed, 3, 0), makeState(1, confirmed, 4, 0), keeps},
		"no version, same content":           {makeState(5, confirmed, 3, 0), makeState(0, confirmed, 3, 0), keeps},
		"no version, later content":          {makeState(0, held, 4, 10), makeState(0, confirmed, 4, 0), needsForce},
		"no version, earlier content":        {makeState(2, confirmed, 3, 0), makeState(0, confirmed, 4, 0), needsForce},
		"no version, settled hold":           {makeState(2, expired, 0, 10), makeState(0, held, 4, 10), keeps},
		"no version, expired hold":           {makeState(2, expired, 0, 10), makeState(0, confirmed, 4, 0), needsForce},
		"other outcome":                      {soldOut, makeState(2, confirmed, 3, 0), needsForce},
	} {
		shouldReplace, err := ShouldReplace(testCase.saved, testCase.listed, false)
		shouldForce, forcedErr := ShouldReplace(testCase.saved, testCase.listed, true)
		result := map[bool]string{false: keeps, true: replaces}[shouldReplace]
		if errors.Is(err, ErrDiverged) && shouldForce {
			result = needsForce
		}
		if result != testCase.expected || forcedErr != nil {
			t.Errorf("%s: result=%q with err=%v and forcedErr=%v, expected %q", name, result, err, forcedErr, testCase.expected)
		}
	}
}
