package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestImportedConfirmHasNoEventsOfLaterAdditions(t *testing.T) {
	t.Parallel()
	for _, omitsRelease := range []bool{false, true} { // Without the release, no history yields every response.
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		scenario.recorder.hasOrders = true
		scenario.createPoolAt(0, "lounge", 90)
		scenario.createPoolAt(0, "parking", 90)
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(0)
		id := scenario.MakeHomedID(0)
		file := makeFile(
			scenario.recordWrite(0, makeHold(id, 2, time.Hour)),
			scenario.recordWrite(0, makeRelease(id, "refund", 1)),
			scenario.recordWrite(0, makeAmendment(id, "before", map[string]int64{"lounge": 1})),
			scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationConfirm, ID: id}),
			scenario.recordWrite(0, makeAmendment(id, "after", map[string]int64{"parking": 1})),
		)
		if omitsRelease {
			file.Calls = slices.Delete(file.Calls, 1, 2)
		}
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		scenario.settle(file)
		read := protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{PageSize: 100}}
		events, err := scenario.expectCode(protocol.CodeOK, 0, read).Response.Report.Events.DecodeEvents()
		var confirmedPools []string
		for _, event := range events {
			if event.Type == protocol.EventConfirmed {
				confirmedPools = append(confirmedPools, event.Pool)
			}
		}
		slices.Sort(confirmedPools)
		scenario.require(err == nil && slices.Equal(confirmedPools, []string{"lounge", showPool}),
			"omitsRelease=%t: confirmedPools=%q and err=%v, expected the pools of the hold at its confirm", omitsRelease, confirmedPools, err)
	}
}

func TestImportedEventsOfAnOrderEqualTheLostOnes(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	scenario.recorder.hasOrders = true
	listChanges := func() (changes []string) {
		read := protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{PageSize: 100}}
		events, err := scenario.expectCode(protocol.CodeOK, 0, read).Response.Report.Events.DecodeEvents()
		scenario.require(err == nil, "decode: %v", err)
		for _, event := range events {
			if event.GrantID != "" {
				changes = append(changes, fmt.Sprintf("%s type=%d id=%s quantity=%d", event.GrantID, event.Type, event.ChangeID, event.Quantity))
			}
		}
		return changes
	}
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	var lines []disaster.RecordedCall
	for _, hasAddition := range []bool{true, false} {
		id := scenario.MakeHomedID(0)
		requests := []protocol.Request{
			makeHold(id, 4, time.Hour), makeRelease(id, "refund", 1),
			{Operation: protocol.OperationExtend, ID: id, ReleaseID: "longer", TTLMillis: 2 * time.Hour.Milliseconds()},
			{Operation: protocol.OperationConfirm, ID: id},
		}
		if hasAddition {
			requests = append(requests, makeAmendment(id, "more", map[string]int64{showPool: 2}))
		}
		for _, request := range requests {
			lines = append(lines, scenario.recordWrite(0, request))
		}
	}
	expected := listChanges()
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeFile(lines...))
	changes := listChanges()
	scenario.require(len(expected) == len(lines) && slices.Equal(changes, expected), "changes=%q, expected %q", changes, expected)
}
