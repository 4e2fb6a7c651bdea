package allocator

import (
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Abandoned attempts" in spec/opening.md.

// maxClosedRefusalKeys bounds the memory of closedRefusals.
const maxClosedRefusalKeys = 1 << 16

// closedRefusals has the number of the last CodePoolClosed for each pool and channel.
type closedRefusals struct {
	lastNumbers map[saleKey]uint64
	// minNumber covers those of earlier terms, and the dropped keys.
	minNumber uint64
}

type saleKey struct{ pool, channel string }

// listSaleKeys returns the keys of a call's pools and their ancestors that are closed, or else of those that are not.
func (leader *leader) listSaleKeys(request *protocol.Request, channel string, isClosed bool) (keys []saleKey) {
	for _, item := range request.ListItems() {
		for _, name := range append([]string{item.Pool}, leader.ledger.GetAncestors(item.Pool)...) {
			if pool := leader.pools.byName[name]; isClosed == (pool != nil && !pool.getSaleStatus().IsOpen(channel, leader.now.WallMillis)) {
				keys = append(keys, saleKey{name, channel})
			}
		}
	}
	return keys
}

func (leader *leader) recordClosedRefusal(current *call) {
	refusals, number := &leader.closedRefusals, leader.ledger.CountClosedRefusal()
	for _, key := range leader.listSaleKeys(&current.request, current.getChannel(), true) {
		// The strings may be part of a large request buffer.
		refusals.lastNumbers[saleKey{strings.Clone(key.pool), strings.Clone(key.channel)}] = number
	}
	if len(refusals.lastNumbers) > maxClosedRefusalKeys {
		*refusals = closedRefusals{lastNumbers: map[saleKey]uint64{}, minNumber: number}
	}
}

// mayPrecedeClosedRefusal reports whether a forwarded call may have been abandoned before another attempt got CodePoolClosed.
// A pool that is still closed does not count: its number keeps rising, and it grants nothing.
func (leader *leader) mayPrecedeClosedRefusal(request *protocol.Request, channel string) bool {
	refusals, nextNumber := &leader.closedRefusals, request.NextRefusalNumber
	expectedNumber := leader.ledger.GetClosedRefusalCount() + 1
	if nextNumber == 0 || !request.Operation.IsSale() || nextNumber == expectedNumber {
		return false
	}
	// A recovery, or a leader of an earlier release, can lower the count below a router's.
	return nextNumber > expectedNumber || nextNumber <= refusals.minNumber ||
		slices.ContainsFunc(leader.listSaleKeys(request, channel, false), func(key saleKey) bool { return nextNumber <= refusals.lastNumbers[key] })
}
