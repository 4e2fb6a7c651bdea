package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Only the sold_out of an addition names a pool. The other is that of the id's grant.
func TestSoldOutAmendmentProvesAGrantOnlyIfItNamesAPool(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pool         string
		expectedCode protocol.Code
	}{"addition": {"friday", protocol.CodeOK}, "grant": {"", protocol.CodeGrantNotFound}} {
		t.Run(name, func(t *testing.T) {
			scenario, _, restoreDisks := newFridayOrder(t, 1)
			id := scenario.MakeID(0)
			scenario.rollBackSite(restoreDisks)
			refusal := makeLine(makeAmendment(id, "addition", map[string]int64{"friday": 9}), &protocol.Response{Code: protocol.CodeSoldOut, Grant: protocol.Grant{Pool: test.pool}})
			scenario.settle(makeFile(makeUnansweredCall(makeGrant(id, 3)), refusal))
			scenario.expectCode(test.expectedCode, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id})
		})
	}
}
