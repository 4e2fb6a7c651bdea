package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-settlement-reorders-additions.md.
func TestKnownBugImportedConfirmHasEventsOfLaterAdditions(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "was added after the confirm", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		scenario.recorder.hasOrders = true
		scenario.createPoolAt(0, "parking", 90)
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(0)
		id := scenario.MakeHomedID(0)
		file := makeFile(
			scenario.recordWrite(0, makeHold(id, 2, time.Hour)),
			scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationConfirm, ID: id}),
			scenario.recordWrite(0, makeAmendment(id, "add", map[string]int64{"parking": 1})),
		)
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		scenario.settle(file)
		read := protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{PageSize: 100}}
		events, err := scenario.expectCode(protocol.CodeOK, 0, read).Response.Report.Events.DecodeEvents()
		scenario.require(err == nil && len(events) > 0, "eventCount=%d and err=%v", len(events), err)
		for _, event := range events {
			scenario.require(event.Type != protocol.EventConfirmed || event.Pool != "parking", "pool=%q was added after the confirm", event.Pool)
		}
	})
}
