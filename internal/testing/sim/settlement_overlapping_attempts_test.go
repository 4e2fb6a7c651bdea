package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// The file has two different unanswered grants of one id, of which only the second request of each case took effect.
func TestSettlementSelectsAnUnansweredGrantOnlyIfTheResponsesExcludeTheOthers(t *testing.T) {
	t.Parallel()
	const id = "order"
	cart, single, confirm := makeCart(id, 0, 3, "a", "b"), makePoolGrant(id, "a", 3), protocol.Request{Operation: protocol.OperationConfirm, ID: id}
	release := protocol.Request{Operation: protocol.OperationRelease, ID: id, ReleaseID: "refund", Pool: "a", Quantity: 1}
	addition := makeAmendment(id, "addition", map[string]int64{"c": 1})
	for name, test := range map[string]struct {
		requests                              []protocol.Request
		omitsBodies, isInherited, isAmbiguous bool
	}{
		"release_fits_both_carts":  {requests: []protocol.Request{makeCart(id, 0, 3, "a", "c"), cart, release}, isAmbiguous: true},
		"release_fits_a_choice":    {requests: []protocol.Request{makeChoice(id, 3, 3, "a", "c"), cart, release}, isAmbiguous: true},
		"deletion_ends_only_one":   {requests: []protocol.Request{single, cart, release, makeForcedDeletion("a")}, isAmbiguous: true},
		"confirm_without_body":     {requests: []protocol.Request{makePoolGrant(id, "c", 3), single, confirm, makeForcedDeletion("c")}, omitsBodies: true, isAmbiguous: true},
		"addition_without_body":    {requests: []protocol.Request{makePoolGrant(id, "c", 3), single, addition}, omitsBodies: true, isAmbiguous: true},
		"record_is_inherited":      {requests: []protocol.Request{makeCart(id, 0, 3, "a", "c"), cart, release}, isInherited: true},
		"release_shows_quantity":   {requests: []protocol.Request{makePoolGrant(id, "a", 6), single, release}},
		"release_shows_pool":       {requests: []protocol.Request{makePoolGrant(id, "c", 3), single, release}},
		"confirm_shows_quantity":   {requests: []protocol.Request{makePoolGrant(id, "a", 6), single, confirm}},
		"confirm_shows_other_item": {requests: []protocol.Request{single, cart, confirm}},
		"id_is_reused":             {requests: []protocol.Request{makeChoice(id, 3, 3, "a", "c"), cart, confirm, makeForcedDeletion("a"), makeForcedDeletion("b"), makePoolGrant(id, "c", 2), {Operation: protocol.OperationRelease, ID: id, ReleaseID: "refund", Pool: "c", Quantity: 1}}},
		"exchange_shows_items":     {requests: []protocol.Request{makeCart(id, 0, 3, "a", "c"), cart, makeAmendment(id, "exchange", map[string]int64{"b": -3, "c": 3})}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
			for _, pool := range []string{"a", "b", "c"} {
				scenario.createPoolAt(0, pool, 10)
			}
			scenario.RunFor(witnessDelay)
			restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
			if scenario.expectCode(protocol.CodeOK, 0, test.requests[1]); test.isInherited {
				scenario.RunFor(witnessDelay)
				restoreDisks = scenario.BackUpDisks(scenario.ListSiteNodes(0))
			}
			var edits []disaster.RecordedCall
			for _, request := range test.requests[2:] {
				line := scenario.recordWrite(0, request)
				if test.omitsBodies {
					line.Response = nil
				} else if request.Operation == protocol.OperationRelease { // The API's body has no items.
					line.Response.Grant = protocol.Grant{Remaining: line.Response.Grant.Remaining}
				}
				edits = append(edits, line)
			}
			read := protocol.Request{Operation: protocol.OperationGetGrant, ID: id}
			expected := scenario.expectCode(protocol.CodeOK, 0, read).Response.Grant
			scenario.rollBackSite(restoreDisks)
			ineffective, effective := makeUnansweredCall(test.requests[0]), makeUnansweredCall(test.requests[1])
			var options disaster.SettleOptions
			for _, grants := range [][]disaster.RecordedCall{{effective, ineffective}, {ineffective, effective}} {
				options = makeFile(slices.Concat(grants, edits)...)
				options.IsDryRun = true
				_, err := scenario.Settle(options)
				scenario.require(err == nil && !test.isAmbiguous || test.isAmbiguous && strings.Contains(fmt.Sprint(err), "fit both this unanswered grant"),
					"err=%v, expected is_ambiguous=%t", err, test.isAmbiguous)
			}
			if options.IsDryRun = false; test.isAmbiguous {
				options.Calls = options.Calls[1:]
			}
			scenario.settle(options)
			actual := scenario.expectCode(protocol.CodeOK, 0, read).Response.Grant
			scenario.require(reflect.DeepEqual(actual, expected), "order=%s, expected %s", formatOrder(actual), formatOrder(expected))
		})
	}
}
