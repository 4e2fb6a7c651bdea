package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestReorderedOlderLeaseIsIgnored(t *testing.T) {
	f := newFixture(t, localMember, nil)
	f.requestBound(0)
	soldOut := makeLease(protocol.LeaseLevelPool, 1, 0)
	f.receiveLease(0, localBroker, soldOut)
	f.expectSoldOut(0, true)
	f.receiveLease(0, localBroker, makeLease(protocol.LeaseLevelPool, 2, -1))
	f.receiveLease(0, localBroker, soldOut)
	f.expectSoldOut(0, false)
}

// A switch to a fallback broker and back discards the version of the last lease.
func TestRecreatedInputIgnoresLeasesForEarlierSubscriptions(t *testing.T) {
	const failureTime, recoveryTime = time.Millisecond, 2 * time.Millisecond
	f := newFixture(t, remoteMember, nil)
	f.requestBound(0)
	f.receiveLease(0, remoteBroker, makeLease(protocol.LeaseLevelPool, 2, -1))
	f.isDown[remoteBroker] = true
	f.requestBound(failureTime)
	f.isDown[remoteBroker] = false
	f.requestBound(recoveryTime)

	f.receiveLease(recoveryTime, remoteBroker, makeLease(protocol.LeaseLevelPool, 1, 0))
	f.expectSoldOut(recoveryTime, false)

	renewed := makeLease(protocol.LeaseLevelPool, 3, 0)
	renewed.RequestedAt = recoveryTime
	f.receiveLease(recoveryTime, remoteBroker, renewed)
	f.expectSoldOut(recoveryTime, true)
}

// RequestedAt in a lease for another term is a reading of another process's clock.
func TestLeaseForAnotherTermIsIgnored(t *testing.T) {
	for _, holderTerm := range []uint64{ownTerm - 1, ownTerm, ownTerm + 1} {
		f := newFixture(t, localMember, nil)
		f.requestBound(0)
		lease := makeLease(protocol.LeaseLevelPool, 1, 0)
		lease.HolderTerm = holderTerm
		f.receiveLease(0, localBroker, lease)
		f.expectSoldOut(0, holderTerm == ownTerm)
	}
}

func TestDelayedLeaseExpiresFirstAtAHolderWithASlowClock(t *testing.T) {
	const delay = 50 * time.Millisecond
	// The reading of the slowest permitted clock when the lease expires at the grantor.
	const grantorExpiry = Duration * 15 / 16
	f := newFixture(t, localMember, nil)
	f.requestBound(0)
	f.receiveLease(delay, localBroker, makeLease(protocol.LeaseLevelPool, 1, 0))
	f.expectSoldOut(grantorExpiry-1, true)
	f.expectSoldOut(grantorExpiry, false)
}

func TestFallbackBrokerReplacesThePrimaryInTheSum(t *testing.T) {
	const limit, remoteAllocated, failureTime = 10, 5, 100 * time.Millisecond
	f := newFixture(t, localBroker, nil)
	f.receiveSubscription(0, localMember, protocol.LeaseLevelPool)
	f.receiveLease(0, localBroker, makeLease(protocol.LeaseLevelSite, 1, -limit))
	remoteLease := makeLease(protocol.LeaseLevelSite, 1, remoteAllocated)
	remoteLease.Floor.HasOrigin = false
	f.receiveLease(0, remoteBroker, remoteLease)

	f.isDown[remoteBroker] = true
	f.receiveSubscription(failureTime, localMember, protocol.LeaseLevelPool)
	remoteLease.RequestedAt = failureTime
	f.receiveLease(failureTime, remoteMember, remoteLease)
	if maxUnallocated := f.GetMaxUnallocated(failureTime); maxUnallocated != limit-remoteAllocated {
		t.Errorf("maxUnallocated=%d, expected %d", maxUnallocated, limit-remoteAllocated)
	}
}

func TestBrokerAcksOnlyTheBarriersThatItsHoldersHaveAcked(t *testing.T) {
	f, now := newFixture(t, localBroker, nil), time.Duration(0)
	f.receiveSubscription(now, localMember, protocol.LeaseLevelPool)
	f.receiveLease(now, remoteBroker, makeLease(protocol.LeaseLevelSite, 1, 0))
	barrierVersions := []uint64{2, 3}
	var derivedLeases []protocol.Promise
	for _, version := range barrierVersions {
		now += 10 * time.Millisecond
		lease := makeLease(protocol.LeaseLevelSite, version, -int64(version))
		lease.Barrier = version
		f.receiveLease(now, remoteBroker, lease)
		derivedLeases = append(derivedLeases, f.getLastLease(localMember))
	}
	for index, derived := range derivedLeases {
		f.receiveAck(now, localMember, ownTerm, derived)
		var ackedVersions []uint64
		for _, ack := range f.GetEnvelope(remoteBroker).LeaseAcks {
			ackedVersions = append(ackedVersions, ack.Version)
		}
		if expected := barrierVersions[:index+1]; !slices.Equal(ackedVersions, expected) {
			t.Fatalf("ackedVersions=%v, expected %v", ackedVersions, expected)
		}
	}
}
