package lease

import (
	"testing"

	"github.com/escrowd/escrowd/internal/broker"
	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

func TestAckEndsOnlyEarlierPoolLevelHoldersOfItsShard(t *testing.T) {
	const grantorTerm, holderTerm = 1, 2
	for level := range protocol.LeaseLevelCount {
		for sender := range topology.ShardID(2) {
			for senderTerm := uint64(holderTerm - 1); senderTerm <= holderTerm+1; senderTerm++ {
				pool := NewPool(NewLeader(0, &broker.Tree{}, grantorTerm), "show", nil)
				pool.HandleSubscription(0, 0, holderTerm, &protocol.Subscription{Level: level})
				pool.HandleAck(sender, senderTerm, &protocol.LeaseAck{Level: level, GrantorTerm: grantorTerm})
				expected := level == protocol.LeaseLevelPool && sender == 0 && senderTerm > holderTerm
				if hasEnded := pool.grantors[level].findHolder(0, holderTerm) == nil; hasEnded != expected {
					t.Errorf("level=%d sender=%d senderTerm=%d: hasEnded=%t, expected %t", level, sender, senderTerm, hasEnded, expected)
				}
			}
		}
	}
}
