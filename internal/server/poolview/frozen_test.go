package poolview

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestFiguresBeforeASettlementAreIncomplete(t *testing.T) {
	for _, test := range []struct {
		totals          protocol.PoolCounters
		isAuditComplete bool
	}{
		{protocol.PoolCounters{Limit: 10, Allocated: 10, HasFrozenShard: true}, false}, // A release may be lost.
		{protocol.PoolCounters{Limit: 10, Allocated: 18, Quarantined: -8}, false},
		{protocol.PoolCounters{Limit: 10, Allocated: 4, Quarantined: 6, HasFrozenShard: true}, true},
	} {
		if status := makePoolStatus(test.totals, 0, true, 0); status.Complete {
			t.Errorf("totals=%+v: status=%+v is complete", test.totals, status)
		}
		sum := poolSum{isMapCurrent: true}
		sum.Totals = test.totals
		if audit := makeAudit(&sum); audit.Complete != test.isAuditComplete || audit.Balanced != test.isAuditComplete {
			t.Errorf("totals=%+v: audit=%+v, expected complete and balanced=%t", test.totals, audit, test.isAuditComplete)
		}
	}
}
