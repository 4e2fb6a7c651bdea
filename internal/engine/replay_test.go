package engine

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestRepeatedFinalResponseIsAnIdenticalReplay(t *testing.T) {
	node, closeNode := openSingleNode(t, t.TempDir())
	defer closeNode()
	node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "show", Quantity: protocol.MaxUnits - 1})
	idCount := 0
	propertytest.Check(t, func(t *rapid.T) {
		idCount++
		id := fmt.Sprint("order-", idCount)
		hold := protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: "show", Quantity: 3, TTLMillis: 1000}
		requests := rapid.SliceOfN(rapid.SampledFrom([]protocol.Request{
			{Operation: protocol.OperationConfirm, ID: id},
			hold,
			{Operation: protocol.OperationCancel, ID: id},
			{Operation: protocol.OperationRelease, ID: id},
			{Operation: protocol.OperationRelease, ID: id, ReleaseID: "refund", Quantity: 1},
			{Operation: protocol.OperationGrant, ID: id, Pool: "show", Quantity: protocol.MaxUnits},
		}), 2, 5).Draw(t, "requests")
		originals := map[protocol.Request]protocol.Response{}
		for _, request := range append(requests, requests...) {
			isExpiryDue := rapid.Bool().Draw(t, "expires")
			if isExpiryDue {
				node.now = Time{Monotonic: node.now.Monotonic + time.Second, WallMillis: node.now.WallMillis + hold.TTLMillis}
			}
			response := node.execute(request)
			expected, isRepeat := originals[request]
			expected.Replayed = true
			if isRepeat && (request.Operation == protocol.OperationConfirm || request == hold && response.Code == protocol.CodeOK) {
				expected.GrantState = node.execute(protocol.Request{Operation: protocol.OperationGetGrant, ID: request.ID}).Grant.State
				// Unlike a read, a replayed grant does not wait for an expiry that is due.
				if request == hold && isExpiryDue && expected.GrantState == protocol.StateExpired && response.GrantState == protocol.StateHeld {
					expected.GrantState = protocol.StateHeld
				}
			}
			switch {
			case isRepeat && response != expected:
				t.Fatalf("request=%+v got response=%+v, expected %+v", request, response, expected)
			case !isRepeat && response.Replayed && request.Operation != protocol.OperationGrant: // A grant replays a cancel's outcome.
				t.Fatalf("the first request=%+v got a replay", request)
			default:
				originals[request] = response
			}
		}
	})
}
