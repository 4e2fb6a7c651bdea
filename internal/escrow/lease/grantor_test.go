package lease

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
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

func TestOnlyASoleHolderOfThePreviousTermIsInherited(t *testing.T) {
	for _, test := range []struct {
		holderCount     topology.ShardID
		hasPredecessors bool
		nextTerm        uint64
		isInherited     bool
	}{{1, false, 3, true}, {2, false, 3, false}, {1, true, 3, false}, {1, false, 4, false}} {
		account := &ledger.Pool{}
		account.GetRow().IsLeased = test.hasPredecessors
		previous := NewPool(NewLeader(0, &broker.Tree{}, 2), "show", account)
		for shard := range test.holderCount {
			previous.HandleSubscription(0, shard+1, 1, &protocol.Subscription{Level: protocol.LeaseLevelShard})
		}
		pool := NewPool(NewLeader(0, &broker.Tree{}, test.nextTerm), "show", nil)
		pool.inheritHolders(previous.getSoleHolder(0))
		publication := pool.Publish(0, 1)
		if pool.FinishPublication(0, publication) {
			t.Errorf("test=%+v: the publication finished without an Ack", test)
		}
		pool.HandleAck(1, 1, &protocol.LeaseAck{Level: protocol.LeaseLevelShard, GrantorTerm: test.nextTerm, Version: publication.barrier.version})
		if hasFinished := pool.FinishPublication(0, publication); hasFinished != test.isInherited {
			t.Errorf("test=%+v: hasFinished=%t after the first holder's Ack", test, hasFinished)
		}
	}
}

func TestDerivedLeaseExpiresWithItsInput(t *testing.T) {
	const renewalTime = Duration / 2
	f := newFixture(t, localBroker, nil)
	f.receiveSubscription(0, localMember, protocol.LeaseLevelPool)
	f.receiveLease(0, remoteBroker, makeLease(protocol.LeaseLevelSite, 1, 0))
	f.receiveSubscription(renewalTime, localMember, protocol.LeaseLevelPool)
	if lease := f.getLastLease(localMember); lease.RequestedAt != renewalTime || !lease.Floor.HasOrigin {
		t.Errorf("lease=%+v, expected a renewal that includes the origin", lease)
	} else if expiry := lease.RequestedAt + lease.Duration; expiry > Duration {
		t.Errorf("expiry=%v exceeds inputExpiry=%v", expiry, Duration)
	}
}

func TestBarrierNeedsAnAckOfItsVersionAndTerm(t *testing.T) {
	const now = 10 * time.Millisecond
	f := newFixture(t, localMember, nil)
	f.receiveSubscription(0, localBroker, protocol.LeaseLevelShard)
	earlierLease, invalidation := f.getLastLease(localBroker), f.Publish(now, 1)
	f.Advance(now)
	barrierLease := f.getLastLease(localBroker)
	for _, ack := range []struct {
		grantorTerm uint64
		lease       protocol.Promise
		isValid     bool
	}{{ownTerm, earlierLease, false}, {ownTerm - 1, barrierLease, false}, {ownTerm, barrierLease, true}} {
		f.receiveAck(now, localBroker, ack.grantorTerm, ack.lease)
		if isSettled := f.FinishPublication(now, invalidation); isSettled != ack.isValid {
			t.Fatalf("barrier=%d of term=%d has isSettled=%t after an Ack of version=%d and grantorTerm=%d",
				barrierLease.Barrier, ownTerm, isSettled, ack.lease.Version, ack.grantorTerm)
		}
	}
}
