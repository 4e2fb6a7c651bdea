package engine

import (
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/transport"
)

func TestEnvelopeLargerThanFrameIsSentInParts(t *testing.T) {
	const transferCount = transport.MaxPayloadSize / 255
	engine, _ := newRefusalCounter(t)
	network{engine}.SendEnvelope(&protocol.Envelope{
		To: topology.MakeShardID(1, 0), Transfers: slices.Repeat([]protocol.Transfer{{Pool: strings.Repeat("p", 255)}}, transferCount),
	})
	sentCount := 0
	engine.packets.flush(func(_ topology.NodeID, packet *protocol.Packet) {
		if encoded, _ := packet.MarshalMsg(nil); len(encoded) > protocol.MaxPacketBytes {
			t.Errorf("packet has size=%d, expected at most %d", len(encoded), protocol.MaxPacketBytes)
		}
		for _, envelope := range packet.Envelopes {
			sentCount += len(envelope.Transfers)
		}
	})
	if sentCount != transferCount {
		t.Errorf("sentCount=%d, expected %d", sentCount, transferCount)
	}
}
