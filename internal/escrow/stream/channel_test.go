package stream

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// valueLink has a state unless its value is 0. Its records are of half a packet.
type valueLink struct {
	Cursor
	index, value byte
}

const valueRecordBytes = maxRecordBytes / 2

func (link *valueLink) HasState() bool  { return link.value != 0 }
func (*valueLink) ClearView()           {}
func (*valueLink) HandleSessionChange() {}

func (link *valueLink) AppendRecord(buffer []byte) []byte {
	return append(append(buffer, link.index, link.value), pageName[:valueRecordBytes-2]...)
}

// channelModel is one direction of a stream. Any of its packets and replies can arrive at any time.
type channelModel struct {
	Session
	links            [4]*valueLink
	values, views    [4]byte
	packets, replies []*protocol.StreamPacket
	// sentValues has the values at the time of each packet.
	sentValues [][4]byte
	buffer     []byte
}

func (model *channelModel) setValue(index, value byte) {
	if model.links[index] == nil {
		model.links[index] = &valueLink{index: index}
		model.sender.addLink(model.links[index])
	}
	model.links[index].value, model.values[index] = value, value
	model.sender.queueLink(model.links[index])
}

func (model *channelModel) sendPackets() {
	for isComplete := false; !isComplete; {
		packet := &protocol.StreamPacket{}
		model.buffer = model.sender.fillPacket(packet, model.buffer)
		var records []byte
		for record := range slices.Chunk(packet.Records, valueRecordBytes) {
			records = append(records, record[:2]...)
		}
		packet.Records, isComplete = records, packet.IsComplete
		model.packets, model.sentValues = append(model.packets, packet), append(model.sentValues, model.values)
	}
}

func (model *channelModel) receivePacket(t *rapid.T, packet *protocol.StreamPacket) {
	if model.receiver.acceptPacket(packet) {
		if packet.Base == 0 {
			clear(model.views[:])
		}
		for record := range slices.Chunk(packet.Records, 2) {
			model.views[record[0]] = record[1]
		}
	}
	if model.receiver.completed == packet.Sequence && model.receiver.accepted == packet.Sequence && model.views != model.sentValues[packet.Sequence-1] {
		t.Fatalf("views=%v after the complete packet=%+v, expected %v", model.views, packet, model.sentValues[packet.Sequence-1])
	}
	model.replies = append(model.replies, &protocol.StreamPacket{Delivered: model.receiver.completed, Rejected: model.receiver.rejected})
}

func drawRecentPacket(t *rapid.T, packets []*protocol.StreamPacket) *protocol.StreamPacket {
	if len(packets) == 0 {
		t.Skip("nothing was sent")
	}
	return packets[len(packets)-1-rapid.IntRange(0, len(packets)-1).Draw(t, "age")]
}

func TestCompletePacketLeavesTheViewsEqualToTheSendersState(t *testing.T) {
	t.Parallel()
	propertytest.Check(t, func(t *rapid.T) {
		model := &channelModel{}
		drawIndex := func(t *rapid.T) byte { return rapid.ByteMax(byte(len(model.links)-1)).Draw(t, "index") }
		actions := map[string]func(*rapid.T){
			"set":     func(t *rapid.T) { model.setValue(drawIndex(t), rapid.ByteMax(3).Draw(t, "value")) },
			"send":    func(*rapid.T) { model.sendPackets() },
			"receive": func(t *rapid.T) { model.receivePacket(t, drawRecentPacket(t, model.packets)) },
			"reply":   func(t *rapid.T) { model.sender.handleReply(drawRecentPacket(t, model.replies)) },
			"rewind":  func(*rapid.T) { model.sender.rewind() },
			"remove": func(t *rapid.T) {
				index := drawIndex(t)
				if model.links[index] == nil {
					t.Skip("there is no link")
				}
				if model.values[index] != 0 {
					model.setValue(index, 0)
				}
				if model.IsReachable = rapid.Bool().Draw(t, "isReachable"); model.TryRemoveLink(model.links[index]) {
					model.links[index] = nil
				}
			},
		}
		for range 3 {
			t.Repeat(actions)
		}

		// The first round reveals a gap, and the second repairs it.
		for range 2 {
			sentCount := len(model.packets)
			model.sendPackets()
			for _, packet := range model.packets[sentCount:] {
				model.receivePacket(t, packet)
			}
			model.sender.handleReply(model.replies[len(model.replies)-1])
		}
		if model.views != model.values || model.sender.awaitsPeer() {
			t.Fatalf("views=%v awaitsPeer=%t after two rounds without loss, expected %v", model.views, model.sender.awaitsPeer(), model.values)
		}
	})
}
