package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
)

// network implements allocator.Network.
type network struct{ *Engine }

func (network network) Respond(shard topology.ShardID, caller allocator.Caller, response *protocol.Response) {
	if caller.CallID&remoteCallFlag == 0 || !network.deferRemoteResponse(shard, caller, response) {
		network.sendResponse(shard, caller, response)
	}
}

func (network network) sendResponse(shard topology.ShardID, caller allocator.Caller, response *protocol.Response) {
	if caller.Node == network.config.Node {
		network.router.completeCall(caller.CallID, response)
		return
	}
	forwarded := protocol.ForwardedResponse{CallID: caller.CallID, Shard: shard, Redirected: response == nil}
	if response == nil {
		network.directory.sendNotice(caller.Node, shard)
	} else {
		forwarded.Response = *response
	}
	packet := network.packets.getPacket(caller.Node)
	packet.Responses = append(packet.Responses, forwarded)
}

func (network network) ReportParked(shard topology.ShardID, caller allocator.Caller, pool string) {
	if caller.Node == network.config.Node {
		network.router.markParked(caller.CallID, pool)
		return
	}
	packet := network.packets.getPacket(caller.Node)
	packet.Responses = append(packet.Responses, protocol.ForwardedResponse{CallID: caller.CallID, Shard: shard, ParkedPool: pool})
}

func (network network) SendEnvelope(envelope *protocol.Envelope) {
	if leader := network.findLeader(envelope.To); leader != nil {
		if network.localEnvelopes = append(network.localEnvelopes, envelope); leader.IsServing() {
			return
		}
	}
	if !network.config.Cluster.HasShard(envelope.To) {
		return
	}
	route := network.directory.getRoute(envelope.To)
	if envelope.RequiresReply() {
		network.directory.expectReply(route)
	}
	if route.node != network.config.Node && network.findLeader(envelope.To) == nil {
		envelope.SentAt, envelope.EchoedTime = network.now.Monotonic, route.echoedTime
		if sender := network.findLeader(envelope.From); sender != nil {
			envelope.OutputDelay = sender.GetOutputDelay(network.now.Monotonic)
		}
		network.counters.RebalanceMessages += uint64(envelope.CountItems())
		packet := network.packets.getPacket(route.node)
		packet.Envelopes = append(packet.Envelopes, *envelope)
	}
}

// isServedLocally is false for a leader that is unregistered or halted. It is probed like any shard that does not respond.
func (engine *Engine) isServedLocally(shard topology.ShardID) bool {
	leader := engine.findLeader(shard)
	return leader != nil && leader.IsServing()
}

func (network network) IsReachable(shard topology.ShardID) bool {
	return network.isServedLocally(shard) || network.config.Cluster.HasShard(shard) && network.directory.isReachable(network.directory.getRoute(shard))
}

func (network network) IsSuspected(shard topology.ShardID) bool {
	return !network.isServedLocally(shard) && network.directory.getRoute(shard).probeCount >= suspectedProbeCount
}

func (network network) HasResponded(shard topology.ShardID) bool {
	return network.isServedLocally(shard) || (network.now.Monotonic < network.directory.getRoute(shard).replyExpiresAt && !network.IsSuspected(shard))
}

func (network network) IsSpaceLow(shard topology.ShardID) bool { return network.isSpaceLow(shard) }

func (network network) GetLeaderTerm(shard topology.ShardID) uint64 {
	return network.directory.getRoute(shard).term
}

func (network network) ConfirmDelivery(shard topology.ShardID, sentAt time.Duration) bool {
	route := network.directory.getRoute(shard)
	if route.respondedThrough >= sentAt || network.isServedLocally(shard) {
		// A slow leader also needs longer to commit its response.
		return network.now.Monotonic >= sentAt+min(3*network.directory.getExcessDelay(route), 2*maxLeaderRoundTrip)
	}
	if route.deliveredThrough >= sentAt {
		sentAt = network.now.Monotonic // The leader has responded since, so the elapsed time is no evidence against it.
	}
	network.directory.expectReplySince(route, sentAt)
	return false
}

func (network network) ProbeShard(shard topology.ShardID) {
	if !network.isServedLocally(shard) && network.config.Cluster.HasShard(shard) {
		network.directory.verifyRoute(network.directory.getRoute(shard))
	}
}

// packetSet collects one packet per destination during an iteration of the event loop.
type packetSet struct {
	byNode       map[topology.NodeID]*protocol.Packet
	destinations []topology.NodeID
	sparePackets []*protocol.Packet
	// arena holds the bytes of the replication messages in the packets.
	arena []byte
}

// maxRetainedArenaBytes keeps a burst from retaining its memory.
const maxRetainedArenaBytes = 4 << 20

func (set *packetSet) getPacket(to topology.NodeID) *protocol.Packet {
	packet := set.byNode[to]
	if packet != nil {
		return packet
	}
	if lastIndex := len(set.sparePackets) - 1; lastIndex >= 0 {
		packet, set.sparePackets = set.sparePackets[lastIndex], set.sparePackets[:lastIndex]
	} else {
		packet = &protocol.Packet{}
	}
	if set.byNode == nil {
		set.byNode = map[topology.NodeID]*protocol.Packet{}
	}
	set.byNode[to] = packet
	set.destinations = append(set.destinations, to)
	return packet
}

func (set *packetSet) addReplication(to topology.NodeID, message []byte) {
	start := len(set.arena)
	set.arena = append(set.arena, message...)
	packet := set.getPacket(to)
	packet.Replication = append(packet.Replication, set.arena[start:])
}

func (set *packetSet) flush(send func(topology.NodeID, *protocol.Packet)) {
	for _, to := range set.destinations {
		packet := set.byNode[to]
		packet.Split(protocol.MaxPacketBytes, func(part *protocol.Packet) { send(to, part) })
		clear(packet.Replication) // The messages would retain the arena.
		packet.Reset()
		delete(set.byNode, to)
		set.sparePackets = append(set.sparePackets, packet)
	}
	set.destinations, set.arena = set.destinations[:0], set.arena[:0]
	if cap(set.arena) > maxRetainedArenaBytes {
		set.arena = nil
	}
}
