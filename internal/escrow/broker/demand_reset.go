package broker

import (
	"slices"

	"github.com/escrowd/escrowd/internal/escrow/rate"
)

// ResetDemands forgets the demand that arose while the shard had no account, because those requests may be for a closed pool.
// The next Advance sends the demands of the requests that still wait, and the peers repeat theirs.
func (pool *Pool) ResetDemands() {
	pool.requestedUnits = rate.NewEstimator(attemptTimeConstant)
	pool.outflow, pool.netOutflow = rate.NewEstimator(outflowTimeConstant), rate.NewEstimator(outflowTimeConstant)
	pool.Placement.ResetDemand()
	pool.dropInbound(func(demand inboundDemand) bool { return demand.LacksAccount })
	pool.outbound = slices.DeleteFunc(pool.outbound, func(demand outboundDemand) bool { return demand.sent.LacksAccount })
}
