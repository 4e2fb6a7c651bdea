package broker

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

type partlyReachablePeers struct {
	protocol.Peers
	isUnreachable map[topology.ShardID]bool
}

func (peers partlyReachablePeers) IsReachable(shard topology.ShardID) bool {
	return !peers.isUnreachable[shard]
}

func scanAvailableUnits(pool *Pool, rank int64, isExclusive bool) int64 {
	units := pool.Account.GetFree()
	for _, demand := range pool.inbound {
		for _, claim := range subtractUnits(demand.Claims, pool.getInFlight(&demand)) {
			isPreceding := compareClaims(claim, protocol.UnitClaim{Rank: rank, Home: pool.tree.Shard}) < 0
			if pool.tree.Peers.IsReachable(demand.peer) && claim.IsExclusive && isPreceding && (!isExclusive || demand.Direction == protocol.DirectionUp) {
				units -= claim.Units
			}
		}
	}
	return max(0, units)
}

func TestCachedClaimsMatchAScanOfTheDemands(t *testing.T) {
	const maxRank = 5
	peerIDs := []topology.ShardID{escrowtest.GetShardID(1, 1), escrowtest.GetShardID(1, 2), escrowtest.GetShardID(2, 0)}
	propertytest.Check(t, func(t *rapid.T) {
		shard, pool := newTestPool(escrowtest.GetShardID(1, 0))
		peers, now := partlyReachablePeers{shard, map[topology.ShardID]bool{}}, time.Duration(0)
		pool.tree.Peers = peers
		pool.Account.AdjustLimit(100)
		drawPeer := func(t *rapid.T) topology.ShardID { return rapid.SampledFrom(peerIDs).Draw(t, "peer") }
		t.Repeat(map[string]func(*rapid.T){
			"demand": func(t *rapid.T) {
				peer := drawPeer(t)
				demand := protocol.Demand{Direction: protocol.DirectionAcross, Waiting: 1, Received: pool.Account.GetTotals(peer).Sent}
				if peer.GetSiteIndex() == shard.ID.GetSiteIndex() {
					demand.Direction = protocol.DirectionUp
				}
				for _, rank := range slices.Sorted(slices.Values(rapid.SliceOfN(rapid.Int64Range(0, maxRank), 0, 3).Draw(t, "ranks"))) {
					demand.Claims = append(demand.Claims, protocol.UnitClaim{Rank: rank, Home: peer, Units: 1 + rank, IsExclusive: rapid.Bool().Draw(t, "isExclusive")})
				}
				pool.HandleDemand(now, peer, &demand)
			},
			"transfer": func(t *rapid.T) { pool.transferUnits(drawPeer(t), 2) },
			"expire": func(*rapid.T) {
				now += demandLifetime
				pool.dropExpiredDemands(now)
			},
			"toggleReachability": func(t *rapid.T) {
				peer := drawPeer(t)
				peers.isUnreachable[peer] = !peers.isUnreachable[peer]
				pool.tree.BeginStep()
			},
			"": func(t *rapid.T) {
				for rank := range int64(maxRank + 2) {
					for _, isExclusive := range []bool{false, true} {
						if actual, expected := pool.GetAvailableUnits(rank, isExclusive), scanAvailableUnits(pool, rank, isExclusive); actual != expected {
							t.Fatalf("rank=%d and isExclusive=%t have availableUnits=%d, expected %d", rank, isExclusive, actual, expected)
						}
					}
				}
			},
		})
	})
}
