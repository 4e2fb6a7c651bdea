package ledger

import (
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// "Handoff totals" in spec/settlement.md.

// UnknownPeer stands for the other end of all the handoffs that were applied before format 6. As the target of a
// HandoffRow, it stands for a retired incarnation.
const UnknownPeer topology.ShardID = math.MaxUint32

type peerHandoffs struct {
	peer   topology.ShardID
	totals HandoffTotals
}

func (pool *Pool) getHandoffTotalsPrefix() string { return handoffTotalsRowPrefix + pool.Name + "\x00" }

func (pool *Pool) loadHandoffTotals() {
	if pool.handoffTotals != nil {
		return
	}
	pool.handoffTotals = []peerHandoffs{}
	prefix := pool.getHandoffTotalsPrefix()
	for peer, value := range pool.ledger.rangePrefix(prefix, "") {
		loaded := peerHandoffs{peer: decodePeer(peer)}
		_, _ = loaded.totals.UnmarshalMsg([]byte(value)) // Load rejects a malformed row.
		pool.handoffTotals = append(pool.handoffTotals, loaded)
	}
}

func (pool *Pool) addHandoffTotals(peer topology.ShardID, added HandoffTotals) {
	pool.loadHandoffTotals()
	index := slices.IndexFunc(pool.handoffTotals, func(known peerHandoffs) bool { return known.peer == peer })
	if index < 0 {
		index, pool.handoffTotals = len(pool.handoffTotals), append(pool.handoffTotals, peerHandoffs{peer: peer})
	}
	totals := &pool.handoffTotals[index].totals
	totals.Units, totals.Count = totals.Units+added.Units, totals.Count+added.Count
	pool.ledger.store.PutRow(pool.getHandoffTotalsPrefix()+encodePeer(peer), pool.ledger.encode(totals))
}

// takeHandoffTotals deletes the totals with the selected peers, and returns their sum.
func (pool *Pool) takeHandoffTotals(isSelected func(topology.ShardID) bool) (sum HandoffTotals) {
	pool.loadHandoffTotals()
	pool.handoffTotals = slices.DeleteFunc(pool.handoffTotals, func(known peerHandoffs) bool {
		if !isSelected(known.peer) {
			return false
		}
		sum.Units, sum.Count = sum.Units+known.totals.Units, sum.Count+known.totals.Count
		pool.ledger.store.DeleteRow(pool.getHandoffTotalsPrefix() + encodePeer(known.peer))
		return true
	})
	return sum
}

// CountHandoff adds an applied handoff to the totals with peer. units is negative at the target.
func (pool *Pool) CountHandoff(peer topology.ShardID, units int64, isCountOnly bool) {
	if isCountOnly {
		pool.addHandoffTotals(peer, HandoffTotals{Count: units})
	} else {
		pool.addHandoffTotals(peer, HandoffTotals{Units: units})
	}
}

// IsHandoffUncounted reports whether a decision of GetHandoffDecision predates the totals.
func (ledger *Ledger) IsHandoffUncounted(key string) bool {
	header, _, _, _ := ledger.readRecord(key) // The store commits nothing after a read error.
	return !header.isPresent
}

// UpgradeRecords saves what a recovery needs and the formats 1 to 5 lack. It must precede every other change, and
// recordLength is that of the record log.
func (ledger *Ledger) UpgradeRecords(placement Placement, recordLength int64) {
	if ledger.identity.Incarnation == 0 || ledger.identity.FormatVersion >= firstRecoverableFormat {
		return
	}
	ledger.identity.UncountedLength = recordLength
	ledger.SetIdentity(ledger.identity)
	for pool := range ledger.RangePools("") {
		if pool.row.IsDeleted {
			continue
		}
		if placement.isOrigin(pool.Name) {
			pool.SaveLimitRecord()
			pool.SaveCreationEvent()
		}
		if pool.GetSale() != nil {
			pool.saveSaleRecords(nil)
		}
		if totals := (HandoffTotals{Units: pool.row.Allocated, Count: pool.row.CountOffset}); totals != (HandoffTotals{}) {
			ledger.GetPool(pool.Name).addHandoffTotals(UnknownPeer, totals)
		}
	}
	for _, loaded := range ledger.loadedHandoffs {
		if row := &loaded.Row; row.IsDetached() {
			ledger.GetPool(row.Pool).addHandoffTotals(UnknownPeer, HandoffTotals{Units: -row.Units, Count: row.Units})
		}
	}
}

// UncountedGrants finds the units that the shard's own grants had at Identity.UncountedLength. It needs no event loop.
type UncountedGrants map[string]protocol.Item

// AddRecord takes the records in the order of the log.
func (grants UncountedGrants) AddRecord(stored recordlog.Record) error {
	var record Record
	if !isOutcomeKey(stored.Key) || len(stored.Value) == 0 {
		return nil
	}
	_, err := record.UnmarshalMsg(stored.Value)
	if record.Remaining > 0 {
		grants[string(stored.Key)] = protocol.Item{Pool: record.Pool, Remaining: record.Remaining}
	} else {
		delete(grants, string(stored.Key))
	}
	return err
}

// FenceUncountedHandoffs completes a Fence that found Identity.UncountedLength set.
func (ledger *Ledger) FenceUncountedHandoffs(grants UncountedGrants) {
	unitsByPool := map[string]int64{}
	for _, grant := range grants {
		unitsByPool[grant.Pool] += grant.Remaining
	}
	for name := range ledger.rangePrefix(poolRowPrefix, "") {
		if pool := ledger.GetPool(name); !pool.row.IsDeleted {
			pool.changeQuarantine(func() {
				pool.fenceHandoffTotals(func(peer topology.ShardID) bool { return peer == UnknownPeer })
				pool.editRow().Allocated += unitsByPool[name]
			})
		}
	}
	ledger.identity.UncountedLength = 0
	ledger.SetIdentity(ledger.identity)
}
