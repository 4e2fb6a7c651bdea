package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Freeze" in spec/settlement.md. Rights arrive with their pool's sale, so no lost close lets a frozen shard sell. But a
// pool that it takes for closed asks for no rights, and would never learn of a lost open.

// awaitsInheritedSale reports whether a sale that excludes request awaits the reply of a shard that has lost nothing.
func (leader *leader) awaitsInheritedSale(request *protocol.Request) (isWaiting bool) {
	if !request.Operation.IsSale() {
		return false
	}
	record, isReplay, err := leader.ledger.GetRecord(request.ID)
	channel := request.Channel
	if err == nil && request.Operation == protocol.OperationAmend && isReplay {
		channel = record.Channel
		_, isReplay, err = leader.ledger.GetAmendment(request, &record)
	}
	if leader.recordError(err) || isReplay {
		return false
	}
	for _, item := range request.ListItems() {
		for _, name := range append([]string{item.Pool}, leader.ledger.GetAncestors(item.Pool)...) {
			if item.Quantity > 0 && !leader.ledger.GetPool(name).GetSale().GetStatus().IsOpen(channel, leader.now.WallMillis) {
				isWaiting = leader.queryInheritedSale(name) || isWaiting
			}
		}
	}
	return isWaiting
}

func (leader *leader) queryInheritedSale(name string) (isWaiting bool) {
	if now := leader.now.Monotonic; now >= leader.nextInheritedSaleQueries[name] {
		account, peers := leader.ledger.GetPool(name), leader.listSalePeers()
		for _, peer := range peers {
			leader.sendPoolNotice(peer, protocol.PoolNotice{Pool: name, Kind: protocol.PoolNoticeSale, CreatedLimit: account.GetCreatedLimit(), Sale: account.GetSale()})
		}
		if len(peers) == 0 {
			return false
		}
		if leader.nextInheritedSaleQueries == nil {
			leader.nextInheritedSaleQueries = map[string]time.Duration{}
		}
		leader.nextInheritedSaleQueries[name] = now + timing.RetryInterval
	}
	return leader.nextInheritedSaleQueries[name] != deadline.Never
}

// listSalePeers returns, for each site, one of the shards with the lowest recovery number, if that is below this shard's.
// Every shard has a call that has succeeded.
func (leader *leader) listSalePeers() []topology.ShardID {
	shards, minNumber := leader.Cluster.LimitToMapVersion(leader.GetMapVersion()).ListShards(), leader.ledger.GetRecoveryNumber(leader.shard)-1
	for _, shard := range shards {
		minNumber = min(minNumber, leader.ledger.GetRecoveryNumber(shard))
	}
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return leader.ledger.GetRecoveryNumber(shard) != minNumber })
	return slices.CompactFunc(shards, func(left, right topology.ShardID) bool { return left.GetSiteIndex() == right.GetSiteIndex() })
}

// endInheritedSaleQuery follows the merge of a peer's sale.
func (leader *leader) endInheritedSaleQuery(name string, from topology.ShardID) {
	if _, found := leader.nextInheritedSaleQueries[name]; found && slices.Contains(leader.listSalePeers(), from) {
		leader.nextInheritedSaleQueries[name] = deadline.Never
	}
}

// mayLackFinishedCalls reports whether a frozen shard can have started this added shard's part, after calls had finished
// without it. The repeat of such a call would get a new stamp here. Rights arrive with every finished call.
func (leader *leader) mayLackFinishedCalls(account *ledger.Pool) bool {
	return leader.ledger.GetIdentity().RecoveryCount > 0 && leader.Cluster.GetShardMapVersion(leader.shard) > 0 && !account.HasExchangedUnits()
}
