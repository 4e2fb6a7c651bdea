package protocol

const (
	// MaxPacketBytes is far below the transport's limits on a frame and a queue. No array of such a packet can
	// exceed the decoder's limit, since each element counts as at least 5 bytes.
	MaxPacketBytes = 4 << 20
	// MaxReplicationBytes is the decoder's limit on an element of Packet.Replication.
	MaxReplicationBytes = 16 << 20
)

// Split visits packets that together hold the items of this one, in the order in which a receiver handles them.
// Each is encoded in at most maxBytes, or has a single item. They share this packet's memory.
func (packet *Packet) Split(maxBytes int, visit func(*Packet)) {
	if packet.Msgsize() <= maxBytes {
		visit(packet)
		return
	}
	head, tail := *packet, *packet
	switch itemCount := packet.countElements(); {
	case itemCount > 1:
		cutPacket(&head, &tail, itemCount/2)
	case len(packet.Envelopes) == 1 && packet.Envelopes[0].countElements() > 1:
		envelope := packet.Envelopes[0]
		head.Envelopes, tail.Envelopes = []Envelope{envelope}, []Envelope{envelope}
		cutEnvelope(&head.Envelopes[0], &tail.Envelopes[0], envelope.countElements()/2)
	default:
		visit(packet)
		return
	}
	head.Split(maxBytes, visit)
	tail.Split(maxBytes, visit)
}

func (packet *Packet) countElements() int {
	return len(packet.Replication) + len(packet.LeaderNotices) + len(packet.LeaderQueries) + len(packet.StatusMessages) +
		len(packet.Envelopes) + len(packet.Responses) + len(packet.Requests) + len(packet.CopyMessages)
}

// countElements counts a stream's packet as one, since its records cannot be cut.
func (envelope *Envelope) countElements() int {
	if envelope.Stream == nil {
		return envelope.CountItems()
	}
	return envelope.CountItems() - envelope.Stream.RecordCount + 1
}

// cutPacket takes two copies of a packet. It leaves the first headCount elements in head, and the others in tail.
func cutPacket(head, tail *Packet, headCount int) {
	cutSlice(&head.Replication, &tail.Replication, &headCount)
	cutSlice(&head.LeaderNotices, &tail.LeaderNotices, &headCount)
	cutSlice(&head.LeaderQueries, &tail.LeaderQueries, &headCount)
	cutSlice(&head.StatusMessages, &tail.StatusMessages, &headCount)
	cutSlice(&head.Envelopes, &tail.Envelopes, &headCount)
	cutSlice(&head.Responses, &tail.Responses, &headCount)
	cutSlice(&head.Requests, &tail.Requests, &headCount)
	cutSlice(&head.CopyMessages, &tail.CopyMessages, &headCount)
}

// cutEnvelope is cutPacket for an envelope. Both parts keep its header.
func cutEnvelope(head, tail *Envelope, headCount int) {
	cutSlice(&head.Transfers, &tail.Transfers, &headCount)
	cutSlice(&head.PoolNotices, &tail.PoolNotices, &headCount)
	cutSlice(&head.LeaseRequests, &tail.LeaseRequests, &headCount)
	cutSlice(&head.Demands, &tail.Demands, &headCount)
	cutSlice(&head.LeaseGrants, &tail.LeaseGrants, &headCount)
	cutSlice(&head.LeaseAcks, &tail.LeaseAcks, &headCount)
	cutSlice(&head.Handoffs, &tail.Handoffs, &headCount)
	cutSlice(&head.Placements, &tail.Placements, &headCount)
	head.Stream = nil // It is the last element.
}

// cutSlice subtracts the elements that it leaves in head from headCount.
func cutSlice[Element any](head, tail *[]Element, headCount *int) {
	count := min(len(*head), *headCount)
	*head, *tail, *headCount = (*head)[:count], (*tail)[count:], *headCount-count
}
