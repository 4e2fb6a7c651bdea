package allocator

import (
	"strings"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const hourMillis = 3_600_000

func TestEveryItemOfACartNeedsRoomForAHold(t *testing.T) {
	shard := newSingleShard(t)
	shard.allocator.decider.holdLimit = 1
	shard.createPools(protocol.MaxUnits, "a", "b", "busy")
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: "large", Pool: "busy", Quantity: maxReserveUnits, TTLMillis: hourMillis})
	shard.expectCode(protocol.CodeOverloaded, makeCart("excess", hourMillis, "a", "busy"))
	shard.expectCode(protocol.CodeOK, makeCart("permanent", 0, "a", "busy"))
	shard.expectCode(protocol.CodeOK, makeCart("reserved", hourMillis, "a", "b"))
}

func TestSweepRemovesCartsAndOlderRowsOfDeletedPools(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, "a", "b", "kept")
	shard.expectCode(protocol.CodeOK, makeCart("stale", hourMillis, "a", "b"))
	shard.expectCode(protocol.CodeOK, makeCart("live", hourMillis, "a", "kept"))
	for _, pool := range []string{"a", "kept"} {
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: pool, Pool: pool, Quantity: 1, TTLMillis: hourMillis})
		for key := range shard.rows.Clone().RangeRows("h") {
			if strings.HasPrefix(key, "h\x01") && key[10:] == pool { // Format 5 has no deadline in the key, and names no pool.
				shard.DeleteRow(key)
				shard.PutRow("h"+pool, msgp.AppendInt64(nil, shard.allocator.ledger.GetEarliestExpiry().Milliseconds()))
			}
		}
	}
	shard.startLeader()
	shard.deletePool("a")
	shard.deletePool("b")
	if shard.runIterations(20); shard.allocator.ledger.CountHolds() != 2 {
		t.Errorf("holdCount=%d, expected the 2 with units of pool=kept", shard.allocator.ledger.CountHolds())
	}
}
