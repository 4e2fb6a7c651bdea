package allocator

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func (*streamCore) followChildren(pool *pool) { pool.units.FollowChildren() }

func (host *streamCore) receivePlacements(envelope *protocol.Envelope) {
	for index := range envelope.Placements {
		message := &envelope.Placements[index]
		host.pools.getPool(message.Pool).units.HandlePlacement(envelope.From, message)
	}
}

func (host *streamCore) sendPlacement(to topology.ShardID, message protocol.PlacementMessage) {
	envelope := host.outbox.GetEnvelope(to)
	envelope.Placements = append(envelope.Placements, message)
}
