package sim

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// parseNotFoundLine takes the members of a request on the pool "friday".
func (scenario *scenario) parseNotFoundLine(members string) disaster.RecordedCall {
	line, err := httpapi.ParseRecordedCall([]byte(`{`+members+`,"pool":"friday","response":{"code":"pool_not_found"}}`), scenario.cluster)
	scenario.require(err == nil && line.HasEffect, "line=%+v and err=%v, expected a refusal", line, err)
	return disaster.RecordedCall{ImportedCall: line.ImportedCall, RefusedRequest: line.RefusedRequest}
}

// The first refusal precedes both the pool's creation and the file.
func TestSavedNotFoundProvesNoDeletion(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"grant", "grant_with_channel", "raise", "close"} {
		for _, isReplay := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/isReplay=%t", operation, isReplay), func(t *testing.T) {
				t.Parallel()
				scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
				id, order := scenario.MakeID(0), makePoolGrant(scenario.MakeID(0), "friday", 2)
				early, members := makePoolGrant(id, "friday", 1), fmt.Sprintf(`"op":"grant","id":%q,"quantity":1`, id)
				switch operation {
				case "grant_with_channel":
					early.Channel = "fans"
				case "raise":
					early.Operation, members = protocol.OperationAdjust, fmt.Sprintf(`"op":"adjust","id":%q,"delta":1`, id)
				case "close":
					early, members = scenario.makeSiteSaleCall(protocol.OperationClosePool, "early", 0), `"op":"close","id":"early"`
					early.Pool, early.Query.Shard = "friday", scenario.cluster.GetOrigin("friday")
				}
				if isReplay {
					scenario.expectCode(protocol.CodePoolNotFound, 0, early)
				}
				scenario.createPoolAt(0, "friday", 10)
				scenario.recordWrite(0, order)
				scenario.RunFor(witnessDelay)
				restoreDisks, expectedCode := scenario.BackUpDisks(scenario.ListSiteNodes(0)), protocol.CodeOK
				if !isReplay {
					scenario.recordWrite(0, makeForcedDeletion("friday"))
					expectedCode = protocol.CodeGrantNotFound
				}
				scenario.expectCode(protocol.CodePoolNotFound, 0, early)
				scenario.rollBackSite(restoreDisks)
				refusal := scenario.parseNotFoundLine(members)
				refusal.PossibleChannels = []string{"fans"}
				scenario.settle(makeFile(makeUnansweredCall(makeForcedDeletion("friday")), refusal))
				scenario.expectCode(expectedCode, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: order.ID})
			})
		}
	}
}

// A line has no Idempotency-Key, so the replay of an early refusal equals the response to the retry of a success.
func TestReplayOfARefusedDeletionProvesNoOtherDeletion(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"inherited_refusal", "lost_refusal", "lost_attempt", "refusal_of_another_pool", "refusal_without_key"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
			scenario.RunFor(witnessDelay)
			restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
			early, order := makeForcedDeletion("friday"), makePoolGrant(scenario.MakeID(0), "friday", 2)
			deletion := protocol.Request{Operation: protocol.OperationDeletePool, Pool: "friday"}
			notFound, expectedCode := scenario.parseNotFoundLine(`"op":"delete"`), protocol.CodeOK
			var lines []disaster.RecordedCall
			switch early.Query.DeletionKey = "early"; name {
			case "lost_refusal":
				lines = append(lines, notFound)
			case "lost_attempt":
				lines = append(lines, makeUnansweredCall(deletion))
			case "refusal_of_another_pool":
				early.Pool, expectedCode = "saturday", protocol.CodeGrantNotFound
			case "refusal_without_key":
				early.Query.DeletionKey, expectedCode = "", protocol.CodeGrantNotFound
			}
			scenario.expectCode(protocol.CodePoolNotFound, 0, early)
			scenario.createPoolAt(0, "friday", 10)
			grant := scenario.recordWrite(0, order)
			if scenario.RunFor(witnessDelay); lines == nil {
				restoreDisks = scenario.BackUpDisks(scenario.ListSiteNodes(0))
			} else {
				lines = append(lines, makeLine(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "friday", Quantity: 10}, nil), grant)
			}
			if expectedCode == protocol.CodeOK {
				scenario.expectCode(protocol.CodePoolNotFound, 0, early)
			}
			scenario.rollBackSite(restoreDisks)
			scenario.settle(makeFile(append(lines, makeUnansweredCall(deletion), notFound)...))
			scenario.expectCode(expectedCode, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: order.ID})
		})
	}
}
