package broker

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

// A released unit must reach a site that still waits, and must not reach one whose shortage has ended.
func TestOnlyALongShortageNeedsAWithdrawal(t *testing.T) {
	requesterID, donorID := escrowtest.GetShardID(1, 0), escrowtest.GetShardID(2, 0)
	for shortage, expectsWithdrawal := range map[time.Duration]bool{150 * time.Millisecond: false, 2 * time.Second: true} {
		shard, requester := newTestPool(requesterID)
		_, donor := newTestPool(donorID)
		var last protocol.Demand
		for now := time.Duration(0); now <= max(shortage, briefDemandLifetime)+withdrawalDelay; now += time.Millisecond {
			var need Need
			if now < shortage {
				need.Add(2, 2)
			}
			requester.Advance(now, need, noHints)
			sent, _ := shard.TakeMessages(donorID)
			for _, last = range sent.Demands {
				donor.HandleDemand(now, requesterID, &last)
			}
			if donor.Advance(now, Need{}, noHints); now < shortage && len(donor.inbound) == 0 {
				t.Fatalf("the demand expired at %v, during shortage=%v", now, shortage)
			}
		}
		if isEmpty(&last) != expectsWithdrawal || len(donor.inbound) > 0 {
			t.Errorf("shortage=%v: lastDemand=%+v and inbound=%v, expectsWithdrawal=%v and no inbound demand", shortage, last, donor.inbound, expectsWithdrawal)
		}
	}
}
