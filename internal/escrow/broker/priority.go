package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A request that has waited for long gets priority: every shard then gives its free units to such requests, oldest
// first, and the oldest one's home shard keeps them until they cover it. See journal/bug-large-request-starvation.md.

// unmetPriority is what the priority requests behind demand still lack. demand is nil for the shard's own.
type unmetPriority struct {
	protocol.PriorityNeed
	demand *inboundDemand
}

// TakePriority returns the position of a request that starts to wait. It follows every position that this shard has
// seen, so a slow wall clock cannot put a shard's new requests first for ever.
func (pool *Pool) TakePriority(wallMillis int64) protocol.Priority {
	pool.lastSequence = max(pool.lastSequence+1, wallMillis*int64(time.Millisecond/time.Microsecond))
	return protocol.Priority{Sequence: pool.lastSequence, Home: pool.tree.Shard}
}

func comparePriorities(left, right protocol.Priority) int {
	return cmp.Or(cmp.Compare(left.Sequence, right.Sequence), cmp.Compare(left.Home, right.Home))
}

func mergePriorityNeeds(left, right protocol.PriorityNeed) protocol.PriorityNeed {
	if left.Units == 0 || comparePriorities(right.First, left.First) < 0 {
		left.First, left.FirstQuantity = right.First, right.FirstQuantity
	}
	left.Units = min(left.Units+right.Units, protocol.MaxUnits)
	return left
}

// GetUnprioritizedUnits returns the free units that no other shard's request with priority lacks.
func (pool *Pool) GetUnprioritizedUnits() int64 {
	units := pool.Account.GetFree()
	for index := range pool.inbound {
		units = max(0, units-pool.getLackingPriorityUnits(&pool.inbound[index]))
	}
	return units
}

// GetUsableUnits returns the free units that the shard's own requests with priority may take. Those yield only to a
// broker's members: units that followed the oldest request from site to site could be neither sold nor proven gone.
func (pool *Pool) GetUsableUnits(own protocol.Priority) int64 {
	units := pool.Account.GetFree()
	for index := range pool.inbound {
		if demand := &pool.inbound[index]; demand.isFromMember() && comparePriorities(demand.Priority.First, own) < 0 {
			units = max(0, units-pool.getLackingPriorityUnits(demand))
		}
	}
	return units
}

// IsYielding reports whether the free units will go to a request of another shard that precedes own.
func (pool *Pool) IsYielding(own protocol.Priority) bool {
	return slices.ContainsFunc(pool.inbound, func(demand inboundDemand) bool {
		return comparePriorities(demand.Priority.First, own) < 0 && pool.getLackingPriorityUnits(&demand) > 0
	})
}

func (pool *Pool) getLackingPriorityUnits(demand *inboundDemand) int64 {
	if demand.Priority.Units <= 0 || !pool.tree.Peers.IsReachable(demand.peer) {
		return 0
	}
	return max(0, demand.Priority.Units-pool.getInFlight(demand))
}

// listPriorities returns the needs in order.
func (pool *Pool) listPriorities(own protocol.PriorityNeed) (needs []unmetPriority) {
	if own.Units > 0 {
		needs = append(needs, unmetPriority{PriorityNeed: own})
	}
	for index := range pool.inbound {
		demand := &pool.inbound[index]
		if units := pool.getLackingPriorityUnits(demand); units > 0 {
			needs = append(needs, unmetPriority{protocol.PriorityNeed{First: demand.Priority.First, Units: units}, demand})
		}
	}
	slices.SortStableFunc(needs, func(left, right unmetPriority) int { return comparePriorities(left.First, right.First) })
	return needs
}

func (demand *inboundDemand) isFromMember() bool { return demand.Direction == protocol.DirectionUp }

// servePriorities sends the free units to the peers whose requests precede own, and returns what all still lack. The
// free units do not cover the first request of own, so later ones get nothing.
func (pool *Pool) servePriorities(now time.Duration, own protocol.PriorityNeed) []unmetPriority {
	pool.isGathering = own.Units > 0
	pool.completeMemberRequests(now, own)
	unmet := pool.listPriorities(own)
	for index := range unmet {
		current := &unmet[index]
		units := min(current.Units, pool.Account.GetFree())
		if current.Units -= units; current.demand == nil {
			break
		}
		pool.serveDemand(now, current.demand, units)
	}
	return slices.DeleteFunc(unmet, func(current unmetPriority) bool { return current.Units == 0 })
}

// completeMemberRequests serves a broker's members before other sites, while the free units complete the site's first
// request.
func (pool *Pool) completeMemberRequests(now time.Duration, own protocol.PriorityNeed) {
	for _, current := range pool.listPriorities(own) {
		switch demand := current.demand; {
		case demand != nil && !demand.isFromMember():
		case demand == nil || demand.Priority.FirstQuantity > pool.Account.GetFree():
			return
		default:
			pool.serveDemand(now, demand, min(current.Units, pool.Account.GetFree()))
		}
	}
}

// sumPriorities merges the shard's own unmet need with those of the demands that isForwarded accepts.
func sumPriorities(unmet []unmetPriority, isForwarded func(*inboundDemand) bool) (sum protocol.PriorityNeed) {
	for _, current := range unmet {
		if current.demand == nil || isForwarded(current.demand) {
			sum = mergePriorityNeeds(sum, current.PriorityNeed)
		}
	}
	return sum
}

// getSpareUnits returns the free units that demands without priority may take.
func (pool *Pool) getSpareUnits() int64 {
	if pool.isGathering {
		return 0
	}
	return pool.Account.GetFree()
}

// isPriorityOutdated reports whether the peer would send too few units, or send them in the wrong order.
func (demand *outboundDemand) isPriorityOutdated(deliveredUnits int64) bool {
	current, sent := demand.current.Priority, demand.sent.Priority
	knownUnits := max(0, sent.Units-deliveredUnits)
	return current.Units > 2*knownUnits || (current.Units > knownUnits && deliveredUnits > 0) ||
		(knownUnits > 0 && (current.First != sent.First || current.FirstQuantity != sent.FirstQuantity))
}
