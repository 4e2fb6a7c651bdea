package lease

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// A holder that has not acknowledged the barrier still relies on the floor from before the publication.
func TestWithdrawnPublicationAddsNoSlack(t *testing.T) {
	account := &ledger.Pool{}
	account.GetRow().IsLeased = true // An earlier term's holders never acknowledge.
	pool := NewPool(NewLeader(0, &broker.Tree{}, 2), "show", account)
	publication := pool.Publish(0, 3)
	if !pool.WithdrawStalledPublication(publicationStallTime, publication) {
		t.Fatalf("the publication was not withdrawn at age=%v", publicationStallTime)
	}
	if slack, count := pool.GetSlack(publicationStallTime), pool.GetUnpublishedCount(account); slack != 0 || count != account.GetCount() {
		t.Errorf("slack=%d and unpublishedCount=%d, expected 0 and %d", slack, count, account.GetCount())
	}
}

func TestBarrierWaitsForTheLeasesOfEarlierTerms(t *testing.T) {
	account := &ledger.Pool{}
	account.GetRow().IsLeased = true
	f := newFixture(t, localMember, account)
	invalidation := f.Publish(0, 1)
	for _, now := range []time.Duration{0, Duration - 1, Duration} {
		if isSettled := f.FinishPublication(now, invalidation); isSettled != (now == Duration) {
			t.Fatalf("isSettled=%t at now=%v, but earlier leases have expiry=%v", isSettled, now, Duration)
		}
	}
}
