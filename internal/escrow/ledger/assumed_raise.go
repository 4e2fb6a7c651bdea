package ledger

import (
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The raises of "Assumed sales" in spec/settlement.md.

// DateClaim must precede the first write of a raise's record, at a home with the recoveries of placement. It leaves a claim
// undated if a retired incarnation may have had it.
func (record *Record) DateClaim(placement Placement, id string) {
	cluster := placement.Cluster
	if cluster.CountRecoveries() > 0 && (cluster.GetRecoveryNumber(placement.Shard) == 0 || strings.HasPrefix(id, cluster.FormatIDPrefix(placement.Shard))) {
		record.editOrder().ClaimedAfterRecovery = cluster.CountRecoveries()
	}
}

// dateLostClaim repeats what the incarnation that has lost the claim did. That is the one which the id names, or else the last.
func (current *importer) dateLostClaim() {
	cluster, shard := *current.placement.Cluster, current.placement.Shard
	for isLast, number := true, current.GetRecoveryNumber(shard); number > 0; isLast, number = false, cluster.GetRecoveryNumber(shard) {
		if cluster.Recoveries = cluster.Recoveries[:number-1]; isLast || strings.HasPrefix(current.id, cluster.FormatIDPrefix(shard)) {
			current.record.DateClaim(Placement{Cluster: &cluster, Shard: shard}, current.id)
		}
	}
}

// GetClaimedAfterRecovery returns what DateClaim has set, or 0.
func (record *Record) GetClaimedAfterRecovery() uint32 { return record.getOrder().ClaimedAfterRecovery }

// MarkAsLaterPool must accompany a creation at the origin.
func (pool *Pool) MarkAsLaterPool() {
	if sale := pool.ledger.getAssumedSale(); sale.RecoveryNumber > 0 {
		pool.ledger.putPoolRecord(laterPoolRecordPrefix+pool.Name, pool.Name, pool.ledger.encode(&sale))
	}
}

// MayHaveLostMint reports whether a lost commit of this origin may have minted a claim, and sold the units to an order that no record has.
func (pool *Pool) MayHaveLostMint(claimedAfterRecovery uint32) (bool, error) {
	saleNumber := pool.ledger.getAssumedSale().RecoveryNumber
	if claimedAfterRecovery >= saleNumber {
		return false, nil
	}
	var saleAtCreation AssumedSaleRecord
	body, found, err := pool.ledger.getRecordBody(laterPoolRecordPrefix + pool.Name)
	if found {
		_, err = saleAtCreation.UnmarshalMsg(body)
	}
	return saleAtCreation.RecoveryNumber < saleNumber, err
}

// RaiseForOperator mints a claim, and grants its units to a new id of the operator. Neither the free units nor the count
// change, so it needs no slack.
func (pool *Pool) RaiseForOperator(request *protocol.Request, claim uint32) protocol.OperatorGrant {
	pool.IncreaseLimit(request.ID, claim, request.Quantity)
	return pool.grantToOperator(request, "", request.Quantity)
}
