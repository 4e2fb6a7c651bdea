package floor

import (
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Round numbers a leader's lowerings in order. All that precede one flush of its streams share a round.
type Round uint64

// NoRound is above every round.
const NoRound Round = math.MaxUint64

// Lowerings holds the floors that were lowered for one peer, and on which some shard may still rely, by scope.
type Lowerings [protocol.ScopePool + 1][]lowering

type lowering struct {
	round Round
	// sequence is the first packet that can have the lower floor.
	sequence  uint64
	expiresAt time.Duration
}

// Add records a lowering. leaseEnd is the end of the last lease that the peer was granted.
func (lowerings *Lowerings) Add(scope protocol.FloorScope, round Round, sequence uint64, leaseEnd time.Duration) {
	if scope == protocol.ScopeShard && !failpoint.IsEnabled("member_ignores_lease_chain") {
		leaseEnd += SiteLeaseDuration // The broker passes the floor on under a new lease.
	}
	if pending := lowerings[scope]; len(pending) == 0 || pending[len(pending)-1].sequence != sequence {
		lowerings[scope] = append(pending, lowering{round, sequence, leaseEnd})
	} else {
		pending[len(pending)-1].expiresAt = max(pending[len(pending)-1].expiresAt, leaseEnd)
	}
}

// Remove ends the lowerings that have expired, or that the peer has acknowledged.
func (lowerings *Lowerings) Remove(now time.Duration, floorAck, boundAck uint64) {
	for scope, pending := range lowerings {
		ended := floorAck
		if protocol.FloorScope(scope) == protocol.ScopePool {
			ended = boundAck
		}
		for len(pending) > 0 && (pending[0].sequence <= ended || pending[0].expiresAt <= now) {
			pending = pending[1:]
		}
		lowerings[scope] = pending
	}
}

// NeedsBoundAck reports whether a raised bound waits. A bound is not passed on, so its holder acknowledges it at once.
func (lowerings *Lowerings) NeedsBoundAck() bool { return len(lowerings[protocol.ScopePool]) > 0 }

// NeedsFloorAck reports whether any other lowering waits.
func (lowerings *Lowerings) NeedsFloorAck() bool {
	return len(lowerings[protocol.ScopeShard])+len(lowerings[protocol.ScopeSite]) > 0
}

// IsEmpty reports whether every lowering has ended.
func (lowerings *Lowerings) IsEmpty() bool {
	return !lowerings.NeedsFloorAck() && !lowerings.NeedsBoundAck()
}

// Horizon has, by scope, the first round with a lowering that has not ended at some peer.
type Horizon [protocol.ScopePool + 1]Round

// NewHorizon takes the first round whose lowerings may not all have been added.
func NewHorizon(openRound Round) Horizon { return Horizon{openRound, openRound, openRound} }

// Include takes the lowerings of each peer.
func (horizon *Horizon) Include(lowerings *Lowerings) {
	for scope, pending := range lowerings {
		if len(pending) > 0 {
			horizon[scope] = min(horizon[scope], pending[0].round)
		}
	}
}

// IsStable reports whether no shard relies on a floor that was lowered up to round, so that the count may fall.
func (horizon *Horizon) IsStable(round Round) bool {
	return round < horizon[protocol.ScopeShard] && horizon.MayAcknowledge(round, true)
}

// MayAcknowledge reports whether nothing that was derived from a peer's floors up to round is still in use. It never waits
// for the shard's floors as a member, because two shards of a site are each other's brokers.
func (horizon *Horizon) MayAcknowledge(round Round, isPeerInOwnSite bool) bool {
	if failpoint.IsEnabled("ack_precedes_derived_floors") {
		return true
	}
	return round < horizon[protocol.ScopePool] && (!isPeerInOwnSite || round < horizon[protocol.ScopeSite])
}
