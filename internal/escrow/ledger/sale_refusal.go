package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Any shard can take an open or close call, so the ids that the origin has refused before the creation travel with the Sale.

// GetEarlySale returns the refusals of a pool that does not exist yet.
func (ledger *Ledger) GetEarlySale(pool string) (sale protocol.Sale, err error) {
	value, found, err := ledger.getRecordBody(earlySaleRecordPrefix + pool)
	if found {
		_, err = sale.UnmarshalMsg(value)
	}
	return sale, err
}

// RefuseSaleCall saves that a call found no pool, and returns its response. Unless hasSpace is set, it only replays.
func (ledger *Ledger) RefuseSaleCall(pool, id string, hasSpace bool) (protocol.Response, error) {
	sale, err := ledger.GetEarlySale(pool)
	switch {
	case err != nil || IsSaleCallRefused(&sale, id):
		return protocol.Response{Code: protocol.CodePoolNotFound, Replayed: true}, err
	case len(sale.RefusedIDHashes) >= protocol.MaxSaleCalls:
		return protocol.Response{Code: protocol.CodeTooManySaleCalls}, nil
	case !hasSpace:
		return protocol.Response{Code: protocol.CodeOverloaded}, nil
	}
	sale.RefusedIDHashes = append(sale.RefusedIDHashes, hashSaleCallID(id))
	ledger.putPoolRecord(earlySaleRecordPrefix+pool, pool, ledger.encode(&sale))
	return protocol.Response{Code: protocol.CodePoolNotFound}, nil
}

// IsSaleCallRefused accepts a nil Sale.
func IsSaleCallRefused(sale *protocol.Sale, id string) bool {
	return sale != nil && slices.Contains(sale.RefusedIDHashes, hashSaleCallID(id))
}
