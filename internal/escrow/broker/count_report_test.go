package broker

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

func TestMemberReportsItsCountOnlyWhenAProofMayNeedIt(t *testing.T) {
	const count, freeUnits = 5, 1000
	primary := escrowtest.GetShardID(1, 0)
	for name, test := range map[string]struct {
		recall      protocol.Demand
		hints       Hints
		isSuspected bool
		expected    int64
	}{
		"idle":                {hints: noHints},
		"partial recall":      {recall: protocol.Demand{Waiting: 1}, hints: noHints},
		"complete recall":     {recall: protocol.Demand{Waiting: freeUnits}, hints: noHints, expected: count},
		"request for a count": {recall: protocol.Demand{RequestsCount: true}, hints: noHints, expected: count},
		"exhausted pool":      {expected: count},
		"suspected broker":    {isSuspected: true},
	} {
		shard, pool := newTestPool(escrowtest.GetShardID(1, 1))
		shard.AddCount(primary, count+freeUnits)
		shard.AddCount(primary, -freeUnits)
		shard.Suspected[primary], test.recall.Direction = test.isSuspected, protocol.DirectionDown
		pool.HandleDemand(0, primary, &test.recall)
		pool.Advance(0, Need{}, test.hints)
		if reported := shard.Account.OpenLink(primary).GetCountReport().Total; reported != test.expected {
			t.Errorf("%s: reported=%d, expected %d", name, reported, test.expected)
		}
	}
}

func TestMemberReportsUnitsFromAFallbackBroker(t *testing.T) {
	shard, pool := newTestPool(escrowtest.GetShardID(1, 2))
	receiveTransfer(t, pool, 0, escrowtest.GetShardID(1, 1), 7)
	pool.Advance(0, Need{}, noHints)
	if _, durable := shard.TakeMessages(escrowtest.GetShardID(1, 0)); len(durable.Transfers) != 1 || durable.Transfers[0].Count.ExternalUnits != 7 {
		t.Errorf("transfers=%+v to the primary broker, expected one with externalUnits=7", durable.Transfers)
	}
}
