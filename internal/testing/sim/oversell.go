package sim

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// maxTrackedLimit keeps the sum of many huge raises from overflowing.
const maxTrackedLimit = 1 << 62

// oversellChecker reads only requests and responses, so no state of any node can mislead it. It checks each
// response on arrival. The history checker has tighter bounds and includes carts, but runs only at the end of a run.
type oversellChecker struct {
	pools  map[string]*poolBounds
	grants map[string]*grantBounds
	// isSent keeps a retry from counting twice.
	isSent map[protocol.Request]bool
}

type poolBounds struct {
	maxCreatedLimit, maxRaisedUnits, minSoldUnits int64
	// parent is set by the response to the creation.
	parent string
}

type grantBounds struct {
	// pools is empty until a response says that the id has quantity units that cannot expire. It includes ancestors.
	pools                      []string
	quantity, maxReleasedUnits int64
}

func newOversellChecker() oversellChecker {
	return oversellChecker{pools: map[string]*poolBounds{}, grants: map[string]*grantBounds{}, isSent: map[protocol.Request]bool{}}
}

func getOrAddEntry[Key comparable, Value any](entries map[Key]*Value, key Key) *Value {
	if entries[key] == nil {
		entries[key] = new(Value)
	}
	return entries[key]
}

func (grant *grantBounds) getMinRemaining() int64 {
	return max(0, grant.quantity-grant.maxReleasedUnits)
}

// recordRequest assumes that a request which frees or adds units takes effect as soon as it is sent.
func (checker *oversellChecker) recordRequest(request protocol.Request) {
	if request.Operation == protocol.OperationGrant || checker.isSent[request] {
		return
	}
	checker.isSent[request] = true
	switch request.Operation {
	case protocol.OperationCreatePool:
		pool := getOrAddEntry(checker.pools, request.Pool)
		pool.maxCreatedLimit = max(pool.maxCreatedLimit, request.Quantity)
	case protocol.OperationAdjust:
		pool := getOrAddEntry(checker.pools, request.Pool)
		pool.maxRaisedUnits = min(maxTrackedLimit, pool.maxRaisedUnits+max(0, request.Quantity))
	case protocol.OperationRelease, protocol.OperationCancel, protocol.OperationAmend:
		grant, units := getOrAddEntry(checker.grants, request.ID), request.Quantity
		if units == 0 {
			units = protocol.MaxUnits
		}
		for _, pool := range grant.pools {
			checker.pools[pool].minSoldUnits -= min(units, grant.getMinRemaining())
		}
		grant.maxReleasedUnits = min(protocol.MaxUnits, grant.maxReleasedUnits+units)
	}
}

func (checker *oversellChecker) checkResponse(call *Call) error {
	request := &call.Request
	poolName, quantity := request.Pool, request.Quantity
	switch {
	case call.Response.Code != protocol.CodeOK || request.Cart != nil && !request.IsChoice() || call.Response.Grant.Cart != nil:
		return nil
	case request.Operation == protocol.OperationCreatePool:
		getOrAddEntry(checker.pools, poolName).parent = protocol.GetParent(request.GetAncestors())
		return nil
	case request.Operation == protocol.OperationConfirm || request.IsChoice() && request.TTLMillis == 0:
		poolName, quantity = call.Response.Grant.Pool, call.Response.Grant.Quantity
	case request.Operation != protocol.OperationGrant || request.TTLMillis != 0:
		return nil
	}
	grant := getOrAddEntry(checker.grants, request.ID)
	if grant.pools == nil {
		for grant.quantity = quantity; poolName != ""; poolName = checker.pools[poolName].parent {
			grant.pools = append(grant.pools, poolName)
			getOrAddEntry(checker.pools, poolName).minSoldUnits += grant.getMinRemaining()
		}
	}
	for _, name := range grant.pools {
		if pool := checker.pools[name]; pool.minSoldUnits > pool.maxCreatedLimit+pool.maxRaisedUnits {
			return fmt.Errorf("oversell: clients hold units>=%d of pool=%q with limit<=%d after %v", pool.minSoldUnits, name, pool.maxCreatedLimit+pool.maxRaisedUnits, call)
		}
	}
	return nil
}
