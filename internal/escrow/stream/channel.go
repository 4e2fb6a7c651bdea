package stream

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// maxRecordBytes ends a packet, far below protocol.MaxPacketBytes.
const maxRecordBytes = 256 << 10

// Link is one pool's state for one peer. Its methods must not add or remove links.
type Link interface {
	// GetCursor returns the Cursor that the link embeds.
	GetCursor() *Cursor
	// AppendRecord encodes the link's latest state.
	AppendRecord(buffer []byte) []byte
	// HasState reports whether a peer without a view needs the link's record.
	HasState() bool
	// ClearView forgets the peer's records.
	ClearView()
	// HandleSessionChange follows a change of the session's Status.
	HandleSessionChange()
}

// Cursor is a link's position in its stream.
type Cursor struct {
	// sequence is the last packet that had the link's record, or 0.
	sequence            uint64
	index               int32
	isQueued, isAwaited bool
}

// GetCursor implements Link.
func (cursor *Cursor) GetCursor() *Cursor { return cursor }

// sender keeps no copy of a packet. After a loss it sends the latest record of each link that the lost packets had.
type sender struct {
	links, queue []Link
	// sequence is the last packet sent, and base the Base of the next.
	sequence, base uint64
	// delivered is 0 until the peer has a complete packet since firstSequence.
	delivered, firstSequence uint64
	// rewoundSequence is the first packet since the last rewind. The rejection of an earlier one needs no further rewind.
	rewoundSequence uint64
	// awaitedSequence is the last packet that had a record.
	awaitedSequence uint64
	// awaitedCount is the number of links that wait for a record of the peer.
	awaitedCount int32
}

func (sender *sender) addLink(link Link) {
	link.GetCursor().index = int32(len(sender.links))
	sender.links = append(sender.links, link)
}

func (sender *sender) removeLink(link Link) {
	cursor, last := link.GetCursor(), sender.links[len(sender.links)-1]
	sender.links[cursor.index], last.GetCursor().index = last, cursor.index
	sender.links = slices.Delete(sender.links, len(sender.links)-1, len(sender.links))
	cursor.isQueued = false
	sender.setAwaited(cursor, false)
	if len(sender.queue) > 2*len(sender.links) { // No packet empties the queue of an unreachable peer.
		sender.queue = slices.DeleteFunc(sender.queue, func(queued Link) bool { return !queued.GetCursor().isQueued })
	}
}

func (sender *sender) setAwaited(cursor *Cursor, isAwaited bool) {
	if cursor.isAwaited {
		sender.awaitedCount--
	}
	if cursor.isAwaited = isAwaited; isAwaited {
		sender.awaitedCount++
	}
}

// awaitsPeer reports whether a record is not known to have arrived, or a link waits for one.
func (sender *sender) awaitsPeer() bool {
	return sender.awaitedSequence > sender.delivered || sender.awaitedCount > 0
}

func (sender *sender) queueLink(link Link) {
	if cursor := link.GetCursor(); !cursor.isQueued {
		cursor.isQueued, sender.queue = true, append(sender.queue, link)
	}
}

func (sender *sender) isDelivered(cursor *Cursor) bool {
	return !cursor.isQueued && cursor.sequence <= sender.delivered
}

// handleReply reports whether it has rewound the stream.
func (sender *sender) handleReply(packet *protocol.StreamPacket) (isRewound bool) {
	if packet.Delivered >= sender.firstSequence {
		sender.delivered = max(sender.delivered, packet.Delivered)
	}
	if isRewound = packet.Rejected >= sender.rewoundSequence && packet.Rejected > sender.delivered; isRewound {
		sender.rewind()
	}
	return isRewound
}

// rewind makes the next packets replace all that may be lost.
func (sender *sender) rewind() {
	sender.base, sender.rewoundSequence = sender.delivered, sender.sequence+1
	for _, link := range sender.links {
		if link.GetCursor().sequence > sender.delivered {
			sender.queueLink(link)
		}
	}
}

// restart makes the next packets replace all of the peer's views.
func (sender *sender) restart() {
	sender.queue = sender.queue[:0]
	for _, link := range sender.links {
		cursor := link.GetCursor()
		isNeeded := !sender.isDelivered(cursor) || link.HasState()
		if cursor.sequence, cursor.isQueued = 0, false; isNeeded {
			sender.queueLink(link)
		}
	}
	sender.base, sender.delivered, sender.firstSequence, sender.rewoundSequence = 0, 0, sender.sequence+1, sender.sequence+1
}

// fillPacket numbers the packet, and gives it the records that fit. buffer is temporary memory, which it returns.
func (sender *sender) fillPacket(packet *protocol.StreamPacket, buffer []byte) []byte {
	sender.sequence++
	packet.Sequence, packet.Base, sender.base = sender.sequence, sender.base, sender.sequence
	buffer, takenCount := buffer[:0], 0
	for ; takenCount < len(sender.queue) && len(buffer) < maxRecordBytes; takenCount++ {
		if link := sender.queue[takenCount]; link.GetCursor().isQueued {
			buffer = link.AppendRecord(buffer)
			link.GetCursor().sequence, link.GetCursor().isQueued = sender.sequence, false
			packet.RecordCount, sender.awaitedSequence = packet.RecordCount+1, sender.sequence
		}
	}
	sender.queue = slices.Delete(sender.queue, 0, takenCount)
	packet.Records, packet.IsComplete = slices.Clone(buffer), len(sender.queue) == 0
	return buffer
}

// receiver accepts packets in an order in which no view can miss a change.
type receiver struct {
	accepted, completed, rejected uint64
}

// acceptPacket reports whether the packet's records apply.
func (receiver *receiver) acceptPacket(packet *protocol.StreamPacket) bool {
	switch {
	case packet.Sequence <= receiver.accepted:
		return false
	case packet.Base > receiver.accepted && !failpoint.IsEnabled("stream_gap_ignored"):
		receiver.rejected = max(receiver.rejected, packet.Sequence)
		return false
	}
	if receiver.accepted = packet.Sequence; packet.IsComplete {
		receiver.completed = packet.Sequence
	}
	if receiver.rejected <= packet.Sequence {
		receiver.rejected = 0
	}
	return true
}
