package ledger

import (
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// SetLeaseHolder saves whether peer may rely on a floor of this shard: see spec/streams.md.
func (ledger *Ledger) SetLeaseHolder(peer topology.ShardID, isHolder bool) {
	if key := holderRowPrefix + encodePeer(peer); isHolder {
		ledger.store.PutRow(key, []byte{1})
	} else {
		ledger.store.DeleteRow(key)
	}
}

// ListLeaseHolders returns the peers that SetLeaseHolder had saved when the ledger was loaded.
func (ledger *Ledger) ListLeaseHolders() []topology.ShardID { return ledger.leaseHolders }
