package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The steps of spec/opening.md.

// saleRow is apart from the PoolRow, which every batch of grants rewrites.
type saleRow struct {
	// isAnnouncing is set from an open or close call at this shard until every shard has sale.
	isAnnouncing bool
	sale         *protocol.Sale
}

func decodeSaleRow(value string) (saleRow, error) {
	isAnnouncing, rest, err := msgp.ReadBoolBytes([]byte(value))
	row := saleRow{isAnnouncing, &protocol.Sale{}}
	if err == nil {
		_, err = row.sale.UnmarshalMsg(rest)
	}
	return row, err
}

func (pool *Pool) putSaleRow(row saleRow) {
	previous := pool.saleRow.sale
	pool.saleRow = row
	if row.sale != previous {
		pool.saveSaleRecords(previous)
	}
	pool.ledger.RecordChange(pool.Name)
	value, _ := row.sale.MarshalMsg(msgp.AppendBool(nil, row.isAnnouncing)) // Fails only for types that a Sale does not contain.
	pool.ledger.store.PutRow(saleRowPrefix+pool.Name, value)
}

// deleteSaleRow keeps the ancestors, in which a settlement must count the deleted pool's lost grants.
func (pool *Pool) deleteSaleRow() {
	if pool.HasParent() {
		pool.putSaleRow(saleRow{sale: &protocol.Sale{Ancestors: pool.GetAncestors()}})
	} else if pool.saleRow.sale != nil {
		pool.saleRow = saleRow{}
		pool.ledger.store.DeleteRow(saleRowPrefix + pool.Name)
	}
}

// GetSale returns another pointer after each change, and nil for a pool that has always been open.
func (pool *Pool) GetSale() *protocol.Sale {
	if pool == nil {
		return nil
	}
	return pool.saleRow.sale
}

// GetSaleForPeer returns the Sale of a message that could start the peer's part of the pool, or else nil. After a recovery,
// a link can have been established with a Sale that lacked lost calls, so its first units carry the Sale too.
func (pool *Pool) GetSaleForPeer(peer topology.ShardID) *protocol.Sale {
	if failpoint.IsEnabled("rights_arrive_without_sale") || pool.GetSale() == nil {
		return nil
	}
	if totals := pool.GetTotals(peer); totals.IsEstablished && (pool.ledger.identity.RecoveryCount == 0 || totals.Confirmed > 0 || totals.Received > 0) {
		return nil
	}
	return pool.saleRow.sale
}

// HasExchangedUnits reports whether this part has sent or received rights. A fence keeps only their balance.
func (pool *Pool) HasExchangedUnits() bool {
	return pool.row.RetiredUnits != 0 || slices.ContainsFunc(pool.links, func(link *Link) bool { return link.row.Sent > 0 || link.row.Received > 0 })
}

// IsAnnouncingSale reports whether this shard must tell the others of its Sale.
func (pool *Pool) IsAnnouncingSale() bool { return pool != nil && pool.saleRow.isAnnouncing }

func (pool *Pool) cloneSale() *protocol.Sale {
	if sale := pool.saleRow.sale; sale != nil {
		return &protocol.Sale{OpensAtMillis: sale.OpensAtMillis, Calls: slices.Clone(sale.Calls), RefusedIDHashes: sale.RefusedIDHashes, Ancestors: sale.Ancestors}
	}
	return &protocol.Sale{}
}

func hashSaleCallID(id string) [16]byte {
	hash := sha256.Sum256([]byte(id))
	return [16]byte(hash[:])
}

// FindSaleCall returns the call with an id. It accepts a nil pool.
func (pool *Pool) FindSaleCall(id string) (call protocol.SaleCall, found bool) {
	if sale, hash := pool.GetSale(), hashSaleCallID(id); sale != nil {
		if index := slices.IndexFunc(sale.Calls, func(call protocol.SaleCall) bool { return call.IDHash == hash }); index >= 0 {
			return sale.Calls[index], true
		}
	}
	return call, false
}

// AddSaleCall stamps a call with a new id, later than every call that this shard knows.
func (pool *Pool) AddSaleCall(id string, call protocol.SaleCall, wallMillis int64, shard topology.ShardID) {
	sale := pool.cloneSale()
	call.ID, call.IDHash, call.TimeMillis, call.Shard = id, hashSaleCallID(id), wallMillis, shard
	if len(sale.Calls) > 0 {
		call.TimeMillis = max(wallMillis, sale.Calls[len(sale.Calls)-1].TimeMillis+1)
	}
	if failpoint.IsEnabled("sale_call_stamped_by_wall_clock") {
		call.TimeMillis = wallMillis
	}
	sale.Calls = append(sale.Calls, call)
	sale.DropSupersededIDs()
	pool.putSaleRow(saleRow{true, sale})
}

// StartSaleAnnouncement makes this shard responsible for calls that another one has stamped.
func (pool *Pool) StartSaleAnnouncement() {
	if !pool.saleRow.isAnnouncing {
		pool.putSaleRow(saleRow{true, pool.saleRow.sale})
	}
}

// FinishSaleAnnouncement records that every shard has the current Sale.
func (pool *Pool) FinishSaleAnnouncement() {
	sale := pool.cloneSale()
	for index := range sale.Calls {
		sale.Calls[index].IsApplied = true
	}
	pool.putSaleRow(saleRow{false, sale})
}

// MergeSale adds another shard's Sale, which may be nil. Each id keeps its lowest stamp, so merges are idempotent and commutative.
func (pool *Pool) MergeSale(other *protocol.Sale) {
	if other == nil || pool.IsDeleted() {
		return
	}
	merged := pool.cloneSale()
	merged.OpensAtMillis, merged.Calls = max(merged.OpensAtMillis, other.OpensAtMillis), append(merged.Calls, other.Calls...)
	if len(other.RefusedIDHashes) > 0 {
		merged.RefusedIDHashes = other.RefusedIDHashes
	}
	if len(other.Ancestors) > 0 {
		merged.Ancestors = other.Ancestors
	}
	slices.SortStableFunc(merged.Calls, protocol.CompareSaleCalls)
	isKept := map[[16]byte]bool{}
	merged.Calls = slices.DeleteFunc(merged.Calls, func(call protocol.SaleCall) (isRepeat bool) {
		isRepeat, isKept[call.IDHash] = isKept[call.IDHash], true
		return isRepeat
	})
	merged.DropSupersededIDs()
	if own := pool.saleRow.sale; own == nil || own.OpensAtMillis != merged.OpensAtMillis || len(own.Ancestors) != len(merged.Ancestors) ||
		!slices.EqualFunc(own.Calls, merged.Calls, protocol.AreSaleCallsEqual) {
		pool.putSaleRow(saleRow{pool.saleRow.isAnnouncing, merged})
	}
}
